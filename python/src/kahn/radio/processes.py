"""Processes for writing. One interpreter is not enough for the largest arrays, since h5py holds its lock."""

import contextlib
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable
from concurrent.futures import BrokenExecutor, Future, ProcessPoolExecutor
from multiprocessing.connection import Connection
from typing import Self


class Processes:
    """They end at once with the `with` block, or with this program. If there is to be one, this program is it."""

    def __init__(self, count: int) -> None:
        self.count, self._pool = count, None
        if count > 1:
            context = multiprocessing.get_context("spawn")
            lifeline, self._hold = context.Pipe(duplex=False)
            self._pool = ProcessPoolExecutor(count, context, _end_with, (lifeline,))

    def run(self, task: Callable[..., None], *arguments: object) -> Future[None]:
        if self._pool:
            return self._pool.submit(task, *arguments)
        task(*arguments)
        return done()

    @staticmethod
    def finish(running: Future[None]) -> None:
        try:
            running.result()
        except BrokenExecutor:
            raise ChildProcessError("a writer was killed; was it out of memory?") from None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        if self._pool:
            self._hold.close()
            self._pool.shutdown(cancel_futures=True)


def done() -> Future[None]:
    future: Future[None] = Future()
    future.set_result(None)
    return future


def _end_with(lifeline: Connection) -> None:
    def watch() -> None:
        with contextlib.suppress(EOFError):
            lifeline.recv()
        os._exit(0)

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=watch, daemon=True).start()
