"""The program that runs one job's Python stages for one thread of a worker.

Its standard input is a socket. Each request and each reply is a line of JSON, followed by `bytes` of a state.
Its standard output is memory that it shares with the worker, for its last words and then for tokens.
"""

import collections
import faulthandler
import gc
import json
import mmap
import os
import signal
import socket
import sys
import time
import traceback
import weakref
from typing import Any

import numpy as np

from ..errors import StageError
from . import environment, shipping
from .instance import Instance
from .ports import Bytes

ALIGNMENT = 64
MOST_FRAMES = 12
MOST_MESSAGE_CHARACTERS = 4000

# The firings that are tried again, for the first processes of each class, if that is cheap.
TRIED_FIRINGS = {1, 2, 3, 8, 64}
TRIED_PROCESSES = 2
TRIED_BYTES = 8 << 20
TRIED_SECONDS = 0.2

Span = tuple[int, int, int]
"""A token's port, and its start and length in the shared memory."""


class Hosted:
    """One process."""

    def __init__(self, memory: mmap.mmap, code: str, state_bytes: int, may_try: bool) -> None:
        began = time.monotonic()
        self.memory, self.code, self.state_bytes = memory, code, state_bytes
        self.instance = self._opened()
        self.is_tried = may_try and time.monotonic() - began < TRIED_SECONDS
        self._keeps_inputs, self._firings = False, 0

    def _opened(self) -> Instance:
        instance = Instance(shipping.unpack(self.code))
        instance.open()
        return instance

    def fire(self, inputs: list[Span], free: int) -> list[Span]:
        self._firings += 1
        if not (self.is_tried and self._firings in TRIED_FIRINGS):
            return self._fire(inputs, free)
        saved, tokens, began = self.instance.save(self.state_bytes), self._copies(inputs), time.monotonic()
        writes = self._fire(inputs, free)
        self.is_tried = time.monotonic() - began < TRIED_SECONDS
        twin = self._opened()
        twin.restore(saved)
        if twin.fire_apart(tokens) != self._copies(writes) or twin.reads != self.instance.reads:
            raise self.instance.unrepeatable(self._firings)
        return writes

    def _copies(self, spans: list[Span]) -> list[tuple[int, bytes]]:
        return [(port, self.memory[start : start + length]) for port, start, length in spans]

    def _fire(self, inputs: list[Span], free: int) -> list[Span]:
        writes: list[Span] = []

        def allocate(port: int, length: int) -> Bytes:
            start = writes[-1][1] + writes[-1][2] if writes else free
            start += -start % ALIGNMENT
            writes.append((port, start, length))
            return np.frombuffer(self.memory, np.uint8, length, start)

        tokens = [(port, np.frombuffer(self.memory, np.uint8, size, start)) for port, start, size in inputs]
        lent = [weakref.ref(token) for _, token in tokens]
        if self._keeps_inputs:
            tokens = [(port, token.copy()) for port, token in tokens]
        self.instance.fire(tokens, allocate)
        del tokens
        if any(token() is not None for token in lent):
            # The next tokens will overwrite these, so a stage that keeps them gets copies.
            self._keeps_inputs = True
            self.instance.restore(self.instance.save())
            gc.collect()
            if any(token() is not None for token in lent):
                raise self.instance.mistake("it keeps a token outside its state; keep it in `state`", "fire")
        return writes


class Host:
    """Each public method answers the request of its name."""

    def __init__(self, memory: mmap.mmap) -> None:
        self._memory = memory
        self._processes: dict[int, Hosted] = {}
        self._opened: collections.Counter[str] = collections.Counter()

    def offer(self) -> list[str]:
        return environment.offered()

    def describe(self, file: str, name: str | None, parameters: dict[str, Any]) -> object:
        return shipping.process_of(shipping.stage_in(file, name, parameters))["program"]

    def open(self, process: int, code: str, needs: list[str], state_bytes: int, kept_bytes: int) -> None:
        if lacking := environment.lacking(needs):
            raise StageError(
                f"{sys.executable} lacks what the job was submitted with: {', '.join(lacking)}; install the same"
            )
        hosted = self._processes[process] = Hosted(self._memory, code, state_bytes, kept_bytes <= TRIED_BYTES)
        self._opened[hosted.instance.name] += 1
        hosted.is_tried &= self._opened[hosted.instance.name] <= TRIED_PROCESSES

    def fire(self, process: int, inputs: list[Span], free: int) -> object:
        hosted = self._processes[process]
        return {"writes": hosted.fire(inputs, free), "reads": hosted.instance.reads}

    def save(self, process: int) -> bytes:
        hosted = self._processes[process]
        return hosted.instance.save(hosted.state_bytes)

    def restore(self, process: int, state: bytes) -> None:
        self._processes[process].instance.restore(state)


def explain(error: BaseException) -> str:
    """The error, and then the frames of the user's code."""
    report = traceback.TracebackException.from_exception(error)
    own = (os.path.dirname(__file__), "<frozen ")
    report.stack[:] = [frame for frame in report.stack if not frame.filename.startswith(own)][-MOST_FRAMES:]
    is_plain = isinstance(error, StageError)
    summary = str(error) if is_plain else "".join(traceback.format_exception_only(error)).strip()
    frames = "\nTraceback (most recent call last):\n" + "".join(report.stack.format()) if report.stack else ""
    cause = error.__cause__ or (None if error.__suppress_context__ else error.__context__)
    earlier = f"\nThat followed {explain(cause)}" if cause else ""
    text = summary[: MOST_MESSAGE_CHARACTERS // 2] + frames.rstrip() + earlier
    return text[:MOST_MESSAGE_CHARACTERS].encode(errors="replace").decode()


def main() -> None:
    link, shared = socket.socket(fileno=os.dup(0)), os.dup(1)
    # A stage's `print` goes to the worker's standard error.
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    os.dup2(2, 1)
    sys.stdout = sys.stderr = sys.__stderr__
    faulthandler.enable(shared, all_threads=False)
    faulthandler.register(signal.SIGUSR1, shared, all_threads=False, chain=True)
    # A service manager sends this to a worker's children too, while the worker still needs them to drain.
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    host, requests = Host(mmap.mmap(shared, 0)), link.makefile("rb")
    for line in requests:
        request, state = json.loads(line), b""
        if length := request.pop("bytes"):
            request["state"] = requests.read(length)
        try:
            answer: object = getattr(host, request.pop("call"))(**request)
            if isinstance(answer, bytes):
                state = answer
                answer = None
            reply = json.dumps({"answer": {"Ok": answer}, "bytes": len(state)})
        except BaseException as error:  # noqa: BLE001
            reply = json.dumps({"answer": {"Err": explain(error)}, "bytes": 0})
        link.sendall(reply.encode() + b"\n")
        if state:
            link.sendall(state)
