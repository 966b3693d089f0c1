"""The directory of a freeing export, read as its job would be."""

import json
import os
from collections.abc import Iterable, Iterator
from io import BufferedReader
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from .binary import Binary, PathLike
from .errors import BadInput, KahnError
from .status import Status

LABEL = "kahn-export.json"


class Archive:
    """What `export(directory, free=True)` had synced when this was made. Its methods are those of a `Job`.

    What lies before a file's first byte counts as freed.
    """

    def __init__(self, directory: PathLike, *, binary: PathLike | None = None) -> None:
        self._binary = binary
        self._directory = Path(directory).expanduser()
        try:
            label = json.loads((self._directory / LABEL).read_bytes())
            self._first_bytes, synced, status = label["first_bytes"], label["synced"], label.get("status")
        except (OSError, ValueError, KeyError, TypeError) as error:
            raise BadInput(f"{directory} is no archive of `kahn export --free`: {error}") from None
        if not status:
            raise BadInput(f"{directory} does not describe its job yet; run `kahn export --free` on it again")
        for name, sink in status["sinks"].items():
            first = self._first_bytes.get(name, 0)
            end = synced.get(name, {"bytes": first})["bytes"]
            sink.update(
                ended=sink["ended"] and end == sink["saved_bytes"], saved_bytes=end, freed_bytes=first
            )
        self._status = Status.from_json(status)
        self.name = self._status.name

    @property
    def binary(self) -> Binary:
        return Binary(self._binary)

    def status(self) -> Status:
        return self._status

    def read_into(self, sink: str, array: NDArray[Any], offset: int = 0) -> NDArray[Any]:
        left = array.reshape(-1).view(np.uint8).data
        if left:
            with self._open(sink, offset, len(left)) as file:
                file.readinto(left)
        return array

    def stream(
        self, sink: str, dtype: DTypeLike, start: int, stop: int, *, rows: int
    ) -> Iterator[NDArray[Any]]:
        row = np.dtype(dtype)
        for first in range(start, stop, rows):
            yield self.read_into(sink, np.empty(min(rows, stop - first), row), first * row.itemsize)

    def export(
        self, directory: PathLike, sinks: Iterable[str], *, offset: int, length: int, sync: bool
    ) -> None:
        for sink in sinks:
            with Path(directory, f"{sink}.bin").open("wb") as copy:
                if length:
                    with self._open(sink, offset, length) as file:
                        while (done := copy.tell()) < length:
                            os.sendfile(copy.fileno(), file.fileno(), file.tell() + done, length - done)
                if sync:
                    os.fsync(copy.fileno())

    def _open(self, sink: str, offset: int, length: int) -> BufferedReader:
        """The sink's file, at an offset from which it has so many bytes."""
        path, held = self._directory / f"{sink}.bin", self._status.sinks[sink]
        if offset < held.freed_bytes or offset + length > held.saved_bytes:
            raise BadInput(f"{path} has only bytes {held.freed_bytes} to {held.saved_bytes} of its sink")
        if path.stat().st_size < held.saved_bytes - held.freed_bytes:
            raise KahnError(f"{path} is shorter than it was when it was exported")
        file = path.open("rb")
        file.seek(offset - held.freed_bytes)
        return file
