"""Writing to a live source."""

import io
import os
import threading
from collections.abc import Callable
from typing import Any, NoReturn, Self

import numpy as np
from numpy.typing import NDArray

from .binary import Command
from .errors import BadInput, KahnError
from .masks import REMEDY, is_masked


class Feeder:
    """Made by `Job.feed`. Leaving its `with` block closes it; after an exception the stream stays open."""

    def __init__(self, command: Command, offset: int, end: Callable[[], object] | None) -> None:
        self._command, self._end = command, end
        self._written = [offset]
        # The second is how far this feeder's own bytes are durable, or have been found to be the stream's.
        self._durable = self._accepted = -1
        # Those from there to here have been read, but cannot be compared yet.
        self._read = -1
        self._has_exited = self._is_abandoned = self._is_closed = False
        self._owner = os.getpid()
        self._news = threading.Condition()
        self._listener = threading.Thread(target=self._listen, daemon=True)
        self._listener.start()
        try:
            self.flush()
        except BaseException:
            self.abandon()
            raise

    @property
    def position(self) -> int:
        """The offset in the stream of the next byte to be written, also after an interrupted `write`."""
        return sum(self._written)

    @property
    def durable(self) -> int:
        """How many bytes of the stream are acknowledged: no failure can lose them now."""
        return self._durable

    def write(self, samples: bytes | bytearray | memoryview | NDArray[Any]) -> int:
        """Sends bytes, or an array's in C order, and returns the new position. It waits while kahn is behind."""
        if isinstance(samples, np.ndarray):
            if samples.dtype.hasobject:
                raise BadInput("an array of Python objects has no bytes to feed")
            if is_masked(samples):
                raise BadInput(f"masked values cannot be fed; {REMEDY}")
            samples = np.ascontiguousarray(samples).reshape(-1).view(np.uint8).data
        rest = memoryview(samples).cast("B")
        try:
            while rest:
                # No bytecode runs between the write and the noting of its count, so no signal's handler can.
                self._written.extend(map(self._command.input.write, [rest]))
                rest = rest[self._written[-1] :]
                self._written = [self.position]
        except BrokenPipeError:
            self._raise_cause()
        return self.position

    def flush(self, timeout: float | None = None) -> int:
        """Waits until all that was written is durable, and returns `durable`."""
        with self._news:
            if not self._news.wait_for(lambda: self._read >= self.position or self._has_exited, timeout):
                raise TimeoutError(
                    f"{self._accepted} of {self.position} bytes were durable after {timeout} s"
                )
        if self._accepted < self.position <= self._read and not self._has_exited:
            raise BadInput(
                f"the source has freed the bytes from {self._accepted} on, so it is not yet known whether these are "
                f"the same; it has {self._durable} bytes (`fed_bytes`), so carry on with offset={self._durable}"
            )
        if self._accepted < self.position:
            self._raise_cause()
        return self._durable

    def close(self) -> None:
        """Waits until everything is durable, and ends the stream unless it is to be kept open.

        If it is interrupted, the feeder goes on, and it can be called again.
        """
        if self._is_closed or os.getpid() != self._owner:
            return
        if self._is_abandoned:
            if self._end or self._accepted < self.position:
                raise KahnError(
                    f"the feed was abandoned with {self._accepted} of {self.position} bytes durable"
                )
            return
        self._command.input.close()
        try:
            self._command.finish()
        except KahnError:
            self.abandon()
            raise
        self._release()
        if self._end:
            self._end()
        self._is_closed = True

    def abandon(self) -> None:
        """Stops at once and leaves the stream open. Bytes beyond `durable` may be lost."""
        self._is_abandoned = True
        self._release()

    def _release(self) -> None:
        self._command.terminate()
        self._listener.join()
        self._command.close()

    def _listen(self) -> None:
        with io.BufferedReader(self._command.output) as lines:
            for line in lines:
                with self._news:
                    self._durable, self._accepted, self._read = map(int, line.split())
                    self._news.notify_all()
        with self._news:
            self._has_exited = True
            self._news.notify_all()

    def _raise_cause(self) -> NoReturn:
        self._command.finish()
        raise KahnError(f"the feed ended with {self._accepted} of {self.position} bytes durable")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        if error_type is None and not self._is_abandoned:
            self.close()
        else:
            self.abandon()
