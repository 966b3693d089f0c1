"""Passes what a trial prints, warns of and logs to the Python that started it, where a notebook or a test may catch that."""

import contextlib
import io
import logging
import logging.handlers
import multiprocessing
import subprocess
import sys
import threading
import warnings
from collections.abc import Callable
from multiprocessing.connection import Connection
from typing import Any

Send = Callable[..., None]
"""Has the other Python call a function with these arguments."""


def run(line: list[str], environment: dict[str, str]) -> int:
    """Runs a program that gives its last argument to `send_to`, and returns its status."""
    reader, writer = multiprocessing.Pipe(duplex=False)
    pipe, warned = writer.fileno(), dict[Any, Any]()
    with reader, writer, subprocess.Popen([*line, str(pipe)], env=environment, pass_fds=[pipe]) as child:
        writer.close()
        try:
            with contextlib.suppress(EOFError):
                while True:
                    call, *arguments = reader.recv()
                    call(*arguments, **{"registry": warned} if call is warnings.warn_explicit else {})
            return child.wait()
        finally:
            child.kill()


def send_to(pipe: int) -> None:
    connection, lock = Connection(pipe, readable=False), threading.Lock()

    def send(*call: object) -> None:
        with lock:
            connection.send(call)

    def warn(message: Warning | str, category: type[Warning], file: str, line: int, *_: Any) -> None:
        # The user's own classes are only copies here.
        known = next(
            it for it in category.__mro__ if getattr(sys.modules.get(it.__module__), it.__name__, None) is it
        )
        send(warnings.warn_explicit, str(message), known, file, line)

    sys.stdout, sys.stderr = (
        io.TextIOWrapper(_Stream(name, send), "utf-8", "backslashreplace", write_through=True)
        for name in ("stdout", "stderr")
    )
    warnings.showwarning = warn  # type: ignore[assignment]
    warnings.simplefilter("default")
    logging.root.addHandler(_Handler(send))
    logging.root.setLevel(logging.NOTSET)


class _Stream(io.BytesIO):
    def __init__(self, name: str, send: Send) -> None:
        self._name, self._send, self._number = name, send, int(getattr(sys, name).fileno())

    def write(self, data: Any) -> int:
        self._send(_print, self._name, bytes(data).decode(errors="replace"))
        return len(data)

    def fileno(self) -> int:
        return self._number


class _Handler(logging.handlers.QueueHandler):
    def __init__(self, send: Send) -> None:
        logging.Handler.__init__(self)
        self._send = send

    def enqueue(self, record: logging.LogRecord) -> None:
        plain = {name: it for name, it in vars(record).items() if type(it) in (str, int, float)}
        self._send(_log, plain)


def _print(stream: str, text: str) -> None:
    print(text, end="", file=getattr(sys, stream), flush=True)


def _log(attributes: dict[str, Any]) -> None:
    record = logging.makeLogRecord(attributes)
    if (logger := logging.getLogger(record.name)).isEnabledFor(record.levelno):
        logger.handle(record)
