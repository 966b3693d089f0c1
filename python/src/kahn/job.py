"""One job: its state, its events, its input and its output."""

import json
import operator
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from .binary import Binary, PathLike
from .errors import BadInput, JobStopped, KahnError
from .feeder import Feeder
from .network import plain_value
from .status import Event, Status

CHUNK_BYTES = 1 << 20


class Job:
    """Made by `Cluster.job`, `submit` and `run`.

    A sink is read as an array of rows, each one `dtype`: `"<u8"`, a structured type, or `("<f4", 256)`.
    """

    def __init__(self, binary: Binary, store: str, name: str) -> None:
        self.binary, self._store, self.name = binary, store, name

    def __repr__(self) -> str:
        return f"<Job {self.name}>"

    def _call(self, command: str, *operands: PathLike, **flags: Any) -> bytes:
        return self.binary.call(command, self.name, *operands, store=self._store, **flags)

    def status(self) -> Status:
        return Status.from_json(json.loads(self._call("status", json=True)))

    def events(self, *, follow: bool = False) -> Iterator[Event]:
        """The events so far and, with `follow`, those to come until the job stops."""
        return self.binary.json_lines("events", self.name, store=self._store, follow=follow)

    def wait(self, timeout: float | None = None) -> Status:
        """Returns once the job has finished. Raises `JobStopped` if it stops otherwise, or `TimeoutError`."""
        with self.binary.start("wait", self.name, store=self._store) as waiting, self.explaining_stop():
            try:
                waiting.finish(timeout)
            except TimeoutError as error:
                raise TimeoutError(f"{error}: {waiting.last_note}" if waiting.last_note else error) from None
        return self.status()

    @contextmanager
    def explaining_stop(self) -> Iterator[None]:
        """Makes a `JobStopped` of a command's error, if that is because the job has stopped."""
        try:
            yield
        except BadInput:
            raise
        except KahnError as error:
            status = self.status()
            if status.stopped_at is None:
                raise
            raise JobStopped(str(error), status) from None

    def set(self, processes: str, /, **values: object) -> None:
        """Changes the settings of a process, or of a stage such as `scale_*`. Returns once that is in the log."""
        settings = (f"{key}={json.dumps(value, default=plain_value)}" for key, value in values.items())
        self._call("set", processes, *settings)

    def steer(
        self,
        *,
        point: Mapping[int, tuple[float, float]] | None = None,
        flag: Iterable[int | str] | str = (),
        unflag: Iterable[int | str] | str = (),
        mask: Iterable[int] | str = (),
        unmask: Iterable[int] | str = (),
        gains: PathLike | None = None,
        release_gains: bool = False,
        threshold: float | None = None,
    ) -> None:
        """Changes an observation, as the flags of `kahn set` do. Beams are pointed at `(ra, dec)` in degrees."""
        lists = {
            name: (items if isinstance(items, str) else ",".join(map(str, items))) or None
            for name, items in (("flag", flag), ("unflag", unflag), ("mask", mask), ("unmask", unmask))
        }
        places = " ".join(f"{beam}={float(ra)},{float(dec)}" for beam, (ra, dec) in (point or {}).items())
        self._call(
            "set",
            point=places or None,
            gains=gains,
            release_gains=release_gains,
            threshold=threshold,
            **lists,
        )

    def stop(self, *, fill_gaps: bool = False, end_short: bool = False, drop_input: bool = False) -> None:
        """Ends the job's sources, so that it saves what it has and finishes. The flags are `kahn stop`'s."""
        with self.explaining_stop():
            self._call("stop", fill_gaps=fill_gaps, end_short=end_short, drop_input=drop_input)

    def cancel(self) -> None:
        """Stops the job where it is. It keeps its output, and resumes if submitted again."""
        self._call("cancel")

    def remove(self) -> None:
        """Deletes a stopped job and all that it saved."""
        self._call("rm")

    def feed(self, source: str, *, offset: int | None = None, keep_open: bool = False) -> Feeder:
        """Opens a `live` source, to write its bytes from `offset` on, or from 0. Those that it has are skipped."""
        offset = 0 if offset is None else operator.index(offset)
        flags: dict[str, Any] = {"store": self._store, "offset": offset, "acks": True, "compared": True}
        # Were the command to end the stream with its input, this program's death would end it too.
        command = self.binary.start("feed", self.name, source, keep_open=True, **flags)
        return Feeder(command, offset, end=None if keep_open else lambda: self._call("feed", source))

    def fed_bytes(self, source: str) -> int:
        """How many bytes of a `live` source are durable: the offset at which to carry on."""
        sources = self.status().json.get("live_sources", {})
        if source not in sources:
            # The command's refusal suggests a name.
            self._call("feed", source, keep_open=True)
            raise KahnError(f"the journal of `{source}` cannot be read")
        if sources[source]["durable"] is None:
            raise KahnError(f"the workers that hold `{source}` don't answer")
        return int(sources[source]["durable"])

    def read(
        self, sink: str, dtype: DTypeLike = np.uint8, start: int = 0, stop: int | None = None
    ) -> NDArray[Any]:
        """Rows `start:stop` of what a sink has saved so far. They count as in a slice."""
        row, sinks = _row_type(dtype), self.status().sinks
        if sink not in sinks:
            # The command's refusal suggests a name.
            self._call("cat", sink, length=0)
            raise BadInput(f"the job has no sink `{sink}`")
        saved, left_over = divmod(sinks[sink].saved_bytes, row.itemsize)
        if left_over and sinks[sink].ended and (stop is None or stop > saved):
            raise _partial_row(sink, row, left_over)
        rows = range(saved)[start:stop]
        return self.read_into(sink, np.empty(len(rows), row), rows.start * row.itemsize)

    def read_into(self, sink: str, array: NDArray[Any], offset: int = 0) -> NDArray[Any]:
        """Fills a contiguous array with a sink's bytes from `offset` on, and returns it."""
        offset = operator.index(offset)
        if not array.flags.c_contiguous or array.dtype.hasobject:
            raise BadInput("only a C-contiguous array of plain values can be filled")
        flags: dict[str, Any] = {"store": self._store, "offset": offset, "length": array.nbytes}
        with self.binary.start("cat", self.name, sink, **flags) as command:
            filled = command.read_into(_bytes_of(array))
            command.finish()
        if filled < array.nbytes:
            raise KahnError(f"sink `{sink}` has not saved {offset + array.nbytes} bytes")
        return array

    def stream(
        self,
        sink: str,
        dtype: DTypeLike = np.uint8,
        start: int = 0,
        stop: int | None = None,
        *,
        rows: int | None = None,
        follow: bool = False,
    ) -> Iterator[NDArray[Any]]:
        """Rows `start:stop` in arrays of `rows` rows, the last maybe fewer; by default, as they come.

        With `follow` it goes on until the sink has ended or the job has stopped.
        """
        row, start = _row_type(dtype), operator.index(start)
        stop, rows = (None if number is None else operator.index(number) for number in [stop, rows])
        if start < 0 or (stop is not None and stop < start) or (rows is not None and rows < 1):
            raise BadInput("a stream needs 0 <= start <= stop, and rows >= 1")
        length = None if stop is None else (stop - start) * row.itemsize
        flags: dict[str, Any] = {"offset": start * row.itemsize, "length": length, "follow": follow}
        with self.binary.start("cat", self.name, sink, store=self._store, **flags) as command:
            while True:
                chunk = np.empty(rows or max(1, CHUNK_BYTES // row.itemsize), row)
                buffer = _bytes_of(chunk)
                filled = 0 if rows else command.output.readinto(buffer) or 0
                wanted = len(buffer) if rows else max(1, -(-filled // row.itemsize)) * row.itemsize
                filled += command.read_into(buffer[filled:wanted])
                if whole := filled // row.itemsize:
                    # A few rows that the caller keeps must not pin a whole buffer.
                    yield chunk[:whole] if 2 * whole > len(chunk) else chunk[:whole].copy()
                if filled < wanted:
                    break
            command.finish()
        if (left_over := filled % row.itemsize) and self.status().sinks[sink].ended:
            raise _partial_row(sink, row, left_over)

    def free(self, sink: str, dtype: DTypeLike, stop: int) -> None:
        """Deletes a sink's rows before `stop` for good. Later rows keep their numbers."""
        self._call("free", sink, below=operator.index(stop) * _row_type(dtype).itemsize)

    def export(
        self,
        directory: PathLike,
        sinks: Iterable[str] | None = None,
        *,
        offset: int = 0,
        length: int | None = None,
        sync: bool = True,
        free: bool = False,
    ) -> None:
        """Writes these sinks, or all, as `NAME.bin`. `offset` and `length` count bytes within each.

        With `free` it adds what is new to the files, and then frees that in the store.
        """
        names = sinks if isinstance(sinks, str) else ",".join(() if sinks is None else sinks)
        if free and sinks is not None and not names:
            raise BadInput("no sink is named to be freed; leave `sinks` out to free them all")
        self._call(
            "export",
            directory,
            sink=names or None,
            offset=offset or None,
            length=length,
            no_sync=not sync,
            free=free,
        )

    def export_beside_products(self, directory: PathLike, integrations: int, *, free: bool) -> None:
        """For `kahn.radio.follow`, whose synced files hold that many of an observation's first integrations."""
        self._call("export", directory, beside_products=integrations, free=free)


def _row_type(dtype: DTypeLike) -> np.dtype[Any]:
    row = np.dtype(dtype)
    if row.hasobject or row.itemsize == 0:
        raise BadInput(f"rows of type {row} have no fixed bytes")
    return row


def _bytes_of(array: NDArray[Any]) -> memoryview:
    return array.reshape(-1).view(np.uint8).data


def _partial_row(sink: str, row: np.dtype[Any], left_over: int) -> BadInput:
    return BadInput(f"sink `{sink}` ends {left_over} bytes into a row of {row.itemsize}: is {row} its type?")
