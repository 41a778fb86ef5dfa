"""`train.py` with a delay in each step, so that earlier releases could be killed in its course."""

import os
import runpy
import time
from pathlib import Path

from torch.nn.modules.module import register_module_forward_hook

register_module_forward_hook(lambda *_: time.sleep(float(os.environ.get("FORWARD_DELAY_S", 0))))
runpy.run_path(str(Path(__file__).with_name("train.py")), run_name="__main__")
