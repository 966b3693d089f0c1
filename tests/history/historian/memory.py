"""Records a worker's peak resident memory, which the kernel keeps between samples, and how it ends."""

import re
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from .record import Writer


def peak_of(process: subprocess.Popen[bytes]) -> int:
    """In bytes, or 0 if it has exited."""
    with suppress(OSError):
        if found := re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{process.pid}/status").read_text()):
            return int(found[1]) * 1024
    return 0


def watch(worker: subprocess.Popen[bytes], host: str, limit: int, record: Writer) -> None:
    """Returns once the worker has exited."""
    start, highest = time.time(), 0
    while worker.poll() is None:
        if (peak := peak_of(worker)) > highest:
            highest = peak
            record.note("memory", peak=peak, limit=limit)
        time.sleep(0.2)
    record.note("exit", command="worker", job=None, start=start, code=worker.wait(), errors=host)
