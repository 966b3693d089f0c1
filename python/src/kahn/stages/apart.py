"""Calls in copies of this Python, so that nothing that one does to a package reaches another."""

import os
import signal
from collections.abc import Callable
from multiprocessing import Pipe
from multiprocessing.connection import Connection
from typing import Any, NamedTuple, NoReturn

from ..errors import StageError

MOST_COPIES = 8


class _Copy(NamedTuple):
    pid: int
    link: Connection


class Apart:
    """Calls with one key share a copy. The latest are kept, since a network may have thousands of stages from a few files."""

    def __init__(self, explain: Callable[[BaseException], str]) -> None:
        self._explain = explain
        self._copies: dict[str, _Copy] = {}

    def call(self, key: str, function: Callable[..., object], *arguments: object) -> Any:
        copy = self._copies[key] = self._copies.pop(key) if key in self._copies else self._fork()
        try:
            copy.link.send((function, arguments))
            answer, failure = copy.link.recv()
        except (EOFError, OSError):
            # The worker explains a death by this Python's status, and by the last words, which the copy has written.
            _end_as(os.waitpid(copy.pid, 0)[1])
        if failure:
            raise StageError(failure)
        return answer

    def _fork(self) -> _Copy:
        if len(self._copies) == MOST_COPIES:
            oldest = self._copies.pop(next(iter(self._copies)))
            os.kill(oldest.pid, signal.SIGKILL)
            os.waitpid(oldest.pid, 0)
        near, far = Pipe()
        on_sigterm = signal.getsignal(signal.SIGTERM)
        if pid := os.fork():
            far.close()
            return _Copy(pid, near)
        try:
            near.close()
            signal.signal(signal.SIGTERM, on_sigterm)
            self._serve(far)
        finally:
            os._exit(0)

    def _serve(self, link: Connection) -> NoReturn:
        while True:
            function, arguments = link.recv()
            try:
                link.send((function(*arguments), None))
            except BaseException as error:  # noqa: BLE001
                link.send((None, self._explain(error)))


def _end_as(status: int) -> NoReturn:
    if (code := os.waitstatus_to_exitcode(status)) < 0:
        if -code != signal.SIGKILL:
            signal.signal(-code, signal.SIG_DFL)
        signal.raise_signal(-code)
    os._exit(code)
