"""Records a worker's peak resident memory, which the kernel keeps between samples."""

import re
import subprocess
import time
from pathlib import Path

from .record import Writer


def watch(worker: subprocess.Popen[bytes], limit: int, record: Writer) -> None:
    """Returns once the worker has exited."""
    highest = 0
    while worker.poll() is None:
        try:
            found = re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{worker.pid}/status").read_text())
        except OSError:
            return
        if found and (peak := int(found[1]) * 1024) > highest:
            highest = peak
            record.note("memory", peak=peak, limit=limit)
        time.sleep(0.2)
