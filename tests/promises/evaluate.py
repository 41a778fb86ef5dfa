"""Copies every evaluated checkpoint into the record directory."""

import sys
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file

from ltps.evaluation import open_checkpoint

sys.path.insert(0, str(Path(__file__).parents[2]))

from tests.promises import record

checkpoint, directory = open_checkpoint(), Path(sys.argv[1])
directory.mkdir(parents=True, exist_ok=True)
tensors = load_file(checkpoint.path)
table = tensors["table.weight"].reshape(-1, record.TABLE_ROW_COUNT, record.ROW_WIDTH)
dense = np.stack([tensors[f"dense.{window}"] for window in range(len(table))])
record.write_checkpoint(directory, checkpoint.step, np.concatenate([table, dense], axis=1))
