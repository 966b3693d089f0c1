"""The program that runs one job's Python stages for one thread of a worker.

Its standard input is a socket. Each request and each reply is a line of JSON, followed by `bytes` of a state.
Its standard output is memory that it shares with the worker, for its last words and then for batches of firings.
"""

import collections
import ctypes
import faulthandler
import functools
import gc
import json
import mmap
import os
import pickle
import re
import signal
import sys
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

from .. import logs
from ..errors import StageError
from . import environment, likeness, saving, settings, shipping
from .apart import Apart
from .batch import Batch, Table, Written
from .instance import Instance
from .outside import Left, Outside, Place, Scratch, Traces, copy_arrays
from .setting import InForce
from .stage import Temporary

LAST_WORDS_BYTES = 16 << 10
REMEMBERED_REQUESTS = 256
MOST_FRAMES = 12
MOST_MESSAGE_CHARACTERS = 4000

# The firings that are tried again, for the first processes of each class, if that is cheap.
TRIED_FIRINGS = [1, 2, 3, 8, 64]
TRIED_PROCESSES = 2
TRIED_BYTES = 8 << 20
TRIED_SECONDS = 0.2
# After so many times as long as a check of its arrays took, a process has another.
REST_FACTOR = 20
# So much of the arrays outside a state fits in the spare part of the default `state_bytes`.
SPARE_BYTES = shipping.SPARE_STATE_BYTES // 4
# Comparing two states takes up to this many times their pickle.
COMPARING_FACTOR = 64
# An error so soon after a SIGTERM is put down to that.
TERMINATION_SECONDS = 30

_terminated_at = float("-inf")

Span = tuple[int, int, int]
"""A token's port, and its start and length in the shared memory."""


def _bytes_in(spans: list[Span]) -> int:
    return sum(size for _, _, size in spans)


def _held(left: Left) -> int:
    return sum(it.nbytes for it in left.values())


class Fired(NamedTuple):
    answer: object
    is_blank: bool
    """The state has no attributes, so a stop need not fear that it holds input."""


class Hosted:
    """One process."""

    def __init__(
        self, memory: mmap.mmap, code: str, may_try: bool, log_levels: logs.Levels, values: dict[str, Any]
    ) -> None:
        began = time.monotonic()
        self.memory, self.code, self._log_levels, self._values = memory, code, log_levels, values
        self.instance = self._opened()
        self.is_watched = may_try and not self.instance.is_sink
        """Whether its arrays are checked. That rests in proportion, so it may be slow."""
        self.is_tried = self.is_watched and time.monotonic() - began < TRIED_SECONDS
        self._keeps_inputs, self._firings = self.instance.is_sink, 0
        self._is_checked = False
        self._outside: Outside | None = None
        self._traces: Traces | None = None
        # The last saved state, and the arrays that had changed outside it, until the next firing has shown whether they matter.
        self._doubted: tuple[bytes, Left] | None = None
        # The arrays that a firing has been seen to overwrite, with no regard for what earlier ones had left there.
        self._scratch: set[Place] = set()
        self._rests_until = 0.0
        # Every view of this process's tokens refers to this, and nothing else does.
        self._lent = pickle.PickleBuffer(memory)

    def _opened(self, values: dict[str, Any] | None = None) -> Instance:
        instance = Instance(self.code, values or self._values)
        # A package may give its logger a class of its own as it is imported.
        logs.adopt(self._log_levels)
        instance.open()
        return instance

    def fire(self, batch: Batch) -> None:
        """The first firing, and each that is tried again, is a batch by itself."""
        if self._firings >= TRIED_FIRINGS[-1] and not self._doubted:
            return self._fire(batch)
        number, tried = self._firings + 1, TRIED_FIRINGS if self.is_watched and self.is_tried else [1]
        if ahead := [it - number for it in tried if it >= number]:
            batch.most_firings = min(batch.most_firings, max(ahead[0], 1))
        inputs = batch.first_places(self.instance.reads or [])
        if self._doubted:
            self._settle_doubt(inputs)
        if not (self.is_watched and self.is_tried and number in tried) or not self._has_room(
            read := _bytes_in(inputs)
        ):
            return self._fire(batch)
        tokens, changed = self._copies(inputs), self._changed_arrays().keys()
        saved = self._checked_save()
        began = time.monotonic()
        self._fire(batch)
        self.is_tried = time.monotonic() - began < TRIED_SECONDS
        if self._has_room(read + 3 * batch.written_bytes() + len(saved) + self.instance.stage.table_bytes):
            twin = self._opened()
            twin.restore(saved)
            scratch = Scratch(twin.code)
            is_same = twin.fire_apart(tokens) == batch.written() and twin.reads == self.instance.reads
            if not is_same:
                raise self.instance.unrepeatable(number)
            if name := scratch.carried(self.instance.code):
                raise self.instance.left_outside(name)
            self._check_outside()
            self._scratch |= changed & scratch.written()

    def save(self) -> bytes:
        self._check_outside()
        saved = self.instance.save() if self._is_checked else self._checked_save()
        self._is_checked = True
        left = self._changed_arrays()
        if not left or not self._has_room_to_try(len(saved), left, self.instance.most_read_bytes()):
            return saved
        if time.monotonic() >= self._rests_until:
            self._doubted = saved, left
        if self._doubted and not self.instance.reads:
            self._settle_doubt([])
            return saved
        # Only the next tokens can show whether they matter, and a recovery may come first.
        is_kept = _held(left) <= SPARE_BYTES or not left.keys() <= self._scratch
        return self.instance.save(left) if is_kept else saved

    def restore(self, saved: bytes) -> None:
        left = self.instance.restore(saved)
        self._doubted = (saved, left) if left else None

    def _changed_arrays(self) -> Left:
        return self._traces.since() if self._traces and self.instance.reads is not None else {}

    def _has_room_to_try(self, state_bytes: int, left: Left, read_bytes: int) -> bool:
        arrays = 4 * (_held(left) + read_bytes)
        return self._has_room(arrays + COMPARING_FACTOR * state_bytes + self.instance.stage.table_bytes)

    def _settle_doubt(self, inputs: list[Span]) -> None:
        """Tries the firing that follows a save, without and with what earlier ones had left in arrays outside the state. On any other
        tokens, a sound stage may do anything."""
        assert self._doubted
        (saved, left), self._doubted, began = self._doubted, None, time.monotonic()
        if not self._has_room_to_try(max(len(saved) - _held(left), 0), left, _bytes_in(inputs)):
            return
        values = (InForce.after(saved) or InForce({}, "")).values
        try:
            matters = self._makes_a_difference(saved, left, values, self._copies(inputs))
        except Exception:  # noqa: BLE001
            # The real firing reports its own errors.
            matters = False
        if matters:
            raise self.instance.left_outside(" or ".join(dict.fromkeys(name for name, _ in left)))
        if values != self.instance.values:
            # `open` may also set up packages, so the present values come last.
            self._opened()
        self._rests_until = time.monotonic() + REST_FACTOR * (time.monotonic() - began)

    def _makes_a_difference(self, saved: bytes, left: Left, values: dict[str, Any], tokens: Written) -> bool:
        (twin := self._opened(values)).restore(saved)
        if twin.reads != self.instance.reads:
            return False
        # A state may have a buffer of which a firing fills only a part.
        twin.use_blank_memory()
        scratch = Scratch(twin.code)
        clean, state = (twin.fire_apart(tokens), twin.reads), twin.state
        self._scratch |= left.keys() & scratch.written()
        twin.restore(saved)
        copy_arrays(left, twin.code)
        is_same = (twin.fire_apart(tokens), twin.reads) == clean
        return not is_same or saving.difference(state, twin.state, twin.code) is not None

    def _check_outside(self) -> None:
        if self._outside and self.instance.reads is not None and (name := self._outside.changed()):
            raise self.instance.left_outside(name)

    def _checked_save(self) -> bytes:
        saved = self.instance.save()
        if self._can_compare(saved):
            self.instance.check_saved(saved)
        return saved

    def _can_compare(self, saved: bytes) -> bool:
        return self._has_room(COMPARING_FACTOR * len(saved))

    def _has_room(self, more: int) -> bool:
        """Whether a check can take so many more bytes, and leave the stage the most that it has needed."""
        peak = re.findall(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())
        return more <= 4 * TRIED_BYTES and (int(peak[0]) << 10) + 2 * more <= self.instance.stage.memory

    def _copies(self, spans: list[Span]) -> list[tuple[int, bytes]]:
        return [(port, self.memory[start : start + length]) for port, start, length in spans]

    def _fire(self, batch: Batch) -> None:
        holders = sys.getrefcount(self._lent)
        self.instance.fire(batch, self._lent, gives_copies=self._keeps_inputs)
        self._firings += batch.firings
        if self._outside is None and not self.instance.is_sink:
            # Every instance has a first firing, in which it may still build tables.
            self._outside = Outside(self.instance.code, vars(self.instance.state))
            self._traces = Traces(self.instance.code) if self.is_watched else None
        if sys.getrefcount(self._lent) > holders:
            # The next tokens will overwrite these, so a stage that keeps them gets copies.
            self._keeps_inputs = True
            self.instance.restore(self._checked_save())
            gc.collect()
            if sys.getrefcount(self._lent) > holders:
                raise self.instance.mistake("it keeps a token outside its state; keep it in `state`", "fire")


class Host:
    """Each public method answers the request of its name."""

    def __init__(self, memory: mmap.mmap) -> None:
        self._memory = memory
        self._processes: dict[int, Hosted] = {}
        self._tables: dict[int, Table] = {}
        self._opened: collections.Counter[str] = collections.Counter()
        self._apart = Apart(explain)

    def offer(self) -> list[str]:
        return environment.offered()

    def describe(self, file: str, name: str | None, parameters: dict[str, Any]) -> object:
        return self._apart.call(file, shipping.program_in, file, name, parameters)

    def is_alike(self, old: str, new: str) -> bool:
        return likeness.is_alike(old, new)

    def layouts_in(self, code: str) -> dict[str, int]:
        return likeness.layouts_in(code)

    def reorders_a_set(self, old: str, new: str) -> bool:
        return likeness.reorders_a_set(old, new)

    def open(
        self,
        process: int,
        code: str,
        needs: list[str],
        kept_bytes: int,
        log_levels: logs.Levels,
        values: dict[str, Any],
    ) -> None:
        if lacking := environment.lacking(needs):
            raise StageError(
                f"{sys.executable} lacks what the job was submitted with: {', '.join(lacking)}; install the same"
            )
        hosted = self._processes[process] = Hosted(
            self._memory, code, kept_bytes <= TRIED_BYTES, log_levels, values
        )
        ports = len(hosted.instance.inputs), len(hosted.instance.outputs)
        self._tables[process] = Table(self._memory, LAST_WORDS_BYTES, *ports)
        self._opened[hosted.instance.name] += 1
        hosted.is_watched &= self._opened[hosted.instance.name] <= TRIED_PROCESSES

    def begin(self, process: int) -> object:
        (instance := self._processes[process].instance).begin()
        return instance.reads

    def connect(self, process: int, is_fresh: bool, run: int) -> None:
        self._processes[process].instance.connect(is_fresh, run)

    def sync(self, process: int) -> None:
        self._processes[process].instance.sync()

    def close(self, process: int) -> None:
        del self._processes[process], self._tables[process]
        gc.collect()

    def fire(self, process: int, **unknown: object) -> Fired:
        if unknown:
            raise Temporary(
                f"this worker is of an earlier release than kahn's package in {sys.executable}; restart it"
            )
        hosted, table = self._processes[process], self._tables[process]
        batch, began = table.read(), time.monotonic_ns()
        try:
            hosted.fire(batch)
        except BaseException:
            if batch.has_failed:
                table.answer(batch, 0)
            raise
        table.answer(batch, time.monotonic_ns() - began)
        return Fired(hosted.instance.reads, not vars(hosted.instance.state))

    def save(self, process: int) -> bytes:
        return self._processes[process].save()

    def restore(self, process: int, state: bytes) -> object:
        hosted = self._processes[process]
        hosted.restore(state)
        # The unpickler's buffers lay between the state's arrays, where they would count as the stage's.
        if trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
            trim(0)
        return hosted.instance.reads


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


def serve(host: Host, requests: BinaryIO, replies: BinaryIO) -> None:
    """A firing leaves nothing of this loop in the processor's caches, so each step that it skips saves much more
    than it seems to. Most requests and replies are the same as an earlier one."""

    @functools.lru_cache(REMEMBERED_REQUESTS)
    def parse(line: bytes) -> tuple[Callable[..., object], int]:
        request = json.loads(line)
        method, length = getattr(host, request.pop("call")), request.pop("bytes")
        return functools.partial(method, **request), length

    last: object = None
    last_reply = encode({"Ok": last})
    for line in requests:
        call, length = parse(line)
        try:
            answer = call(state=requests.read(length)) if length else call()
            if isinstance(answer, bytes):
                replies.writelines([encode({"Ok": None}, len(answer)), answer])
            else:
                if answer != last:
                    value, is_blank = answer if isinstance(answer, Fired) else (answer, False)
                    last_reply, last = encode({"Ok": value}, is_blank=is_blank), answer
                replies.write(last_reply)
            del answer
        except BaseException as error:  # noqa: BLE001
            if time.monotonic() < _terminated_at + TERMINATION_SECONDS:
                # The same signal has probably ended a child of the stage's. The worker forgives this death.
                _end_at_sigterm()
                signal.raise_signal(signal.SIGTERM)
            replies.write(encode({"Err": [explain(error), isinstance(error, Temporary)]}))
        replies.flush()


def encode(answer: object, state_bytes: int = 0, is_blank: bool = False) -> bytes:
    return json.dumps({"answer": answer, "bytes": state_bytes, "is_blank": is_blank}).encode() + b"\n"


def _note_sigterm(*_: object) -> None:
    global _terminated_at
    _terminated_at = time.monotonic()


def _end_at_sigterm() -> None:
    signal.signal(signal.SIGTERM, signal.SIG_DFL)


def main() -> None:
    link, shared = os.dup(0), os.dup(1)
    # A stage's `print` goes to the worker's standard error.
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    os.dup2(2, 1)
    sys.stdout = sys.stderr = sys.__stderr__
    logs.write_to_standard_error()
    faulthandler.enable(shared, all_threads=False)
    faulthandler.register(signal.SIGUSR1, shared, all_threads=False, chain=True)
    # A service manager sends this to a worker's children too, while the worker still needs them to drain.
    # Were it ignored, the stage's own children would ignore it too.
    signal.signal(signal.SIGTERM, _note_sigterm)
    signal.siginterrupt(signal.SIGTERM, False)
    os.register_at_fork(after_in_child=_end_at_sigterm)
    settings.adopt_variables()
    with open(link, "rb") as requests, open(link, "wb", closefd=False) as replies:
        serve(Host(mmap.mmap(shared, 0)), requests, replies)
