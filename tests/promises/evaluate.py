"""Copies every evaluated checkpoint into the record directory."""

import os
import shutil
import sys
from pathlib import Path

from ltps.evaluation import open_checkpoint

checkpoint = open_checkpoint()
path = Path(sys.argv[2], f"checkpoint-{checkpoint.step}-{os.getpid()}.partial")
shutil.copy(checkpoint.path, path)
path.rename(path.with_suffix(".safetensors"))
