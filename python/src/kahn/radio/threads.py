"""Threads for copying. NumPy, files and pipes all release the interpreter's lock."""

import os
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

MOST_THREADS = 4


@contextmanager
def copying_threads() -> Iterator[ThreadPoolExecutor]:
    """After an error or Ctrl-C, tasks that have not started are dropped."""
    pool = ThreadPoolExecutor(min(MOST_THREADS, os.cpu_count() or 1))
    try:
        yield pool
    finally:
        pool.shutdown(cancel_futures=True)
