"""As `input_changed_through_a_memmap_is_spliced`, with the file in memory, where a sync cleans no page."""

import os
import runpy
import subprocess
from pathlib import Path

subprocess.run(["mount", "-t", "tmpfs", "tmpfs", os.environ["TMPDIR"]], check=True)
runpy.run_path(str(Path(__file__).with_name("input_changed_through_a_memmap_is_spliced.py")))
