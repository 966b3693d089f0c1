"""`antenna_that_is_set_right_is_shut_out_for_good`, with no `--route-delay`."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--unstated")
runpy.run_path(str(Path(__file__).with_name("antenna_that_is_set_right_is_shut_out_for_good.py")))
