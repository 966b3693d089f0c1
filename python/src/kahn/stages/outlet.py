"""Where the tokens go that a running stage writes to one output."""

import struct
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..errors import StageError
from .batch import PORT_SHIFT, Batch, Room
from .ports import Out

# A longer token is not worth copying twice.
SHORT_BYTES = 32 << 10
REMEMBERED_SHAPES = 1024


class Outlet:
    """`send` is much of a light firing's cost, so the usual tokens pass it with a few comparisons."""

    __slots__ = (
        *("_batch", "_count", "_dtype", "_firing", "_is_padded", "_lightest", "_longest_read", "_most"),
        *("_note", "_packers", "_port", "_room", "_shapes", "_takes_bytes"),
    )

    def __init__(self, port: Out, number: int, longest_read: Callable[[], int]) -> None:
        self._port, self._dtype, self._note = port, port.dtype, number << PORT_SHIFT
        self._longest_read = longest_read
        ones = np.full(port.dtype.itemsize, 1, np.uint8).view(port.dtype)
        self._is_padded = port.dtype.names is not None and not _unpadded(ones).view(np.uint8).all()
        self._takes_bytes = not self._is_padded and not port.is_fixed
        self._packers = _packers(port)
        # Those of short arrays that have passed the port's checks.
        self._shapes: set[tuple[int, ...]] = set()
        self.open(None, Room())

    def open(self, batch: Batch | None, room: Room) -> None:
        self._batch, (self._room, self._lightest) = batch, room
        self._firing = self._count = self._most = 0

    def send(self, token: Any) -> None:
        if type(token) is np.ndarray and token.dtype is self._dtype and token.shape in self._shapes:
            data: bytes | memoryview | None = token.tobytes()
        elif pack := self._packers.get(type(token)):
            try:
                data = pack(token)
            except struct.error:
                data = None
        else:
            data = None
        if data is None:
            data = self._bytes_of(token)
        batch, size = self._batch, len(data)
        if batch is None:
            raise StageError(f"`{self._port.name}` can be written only in `fire` or `finish`")
        if size > self._most:
            self._check_size(size)
        if self._firing != batch.firings:
            self._firing, self._count = batch.firings, 1
        else:
            self._count_another()
        batch.output.write(data)
        batch.notes.append(self._note + size)
        self._room -= size if size > self._lightest else self._lightest  # noqa: FURB136
        if self._room < 0:
            batch.until = 0.0

    def count_in_last_firing(self) -> int:
        return self._count if self._batch and self._firing == self._batch.firings else 0

    def _bytes_of(self, token: Any) -> bytes | memoryview:
        if type(token) is bytes and self._takes_bytes and not len(token) % self._port.step_bytes:
            return token
        array = self._port.checked(token)
        if self._is_padded:
            array = _unpadded(array)
        if array.nbytes > SHORT_BYTES:
            return np.ascontiguousarray(array).reshape(-1).view(np.uint8).data
        if not self._is_padded and len(self._shapes) < REMEMBERED_SHAPES:
            self._shapes.add(array.shape)
        # An equal type is often another object.
        self._dtype = array.dtype
        return array.tobytes()

    def _count_another(self) -> None:
        if (count := self._count + 1) > self._port.tokens:
            fix = f"declare it with `tokens={count}` or more"
            raise StageError(f"this is token {count} of `{self._port.name}` in one firing; {fix}")
        self._count = count

    def _check_size(self, size: int) -> None:
        port = self._port
        self._most = port.most_bytes or self._longest_read()
        if size > self._most:
            limit = "it is declared with at most" if port.most_bytes else "the longest input has had"
            raise StageError(
                f"`{port.name}` was given {size} bytes, but {limit} {self._most}; declare it with "
                f"`most={size // port.step_bytes}` or more"
            )


def _unpadded(array: NDArray[Any]) -> NDArray[Any]:
    """The padding between fields must not depend on what was in the array."""
    token = np.zeros(array.shape, array.dtype)
    for field in array.dtype.names or ():
        token[field] = array[field]
    return token


def _packers(port: Out) -> dict[type, Callable[[Any], bytes]]:
    """By the type of a single number: what gives its bytes exactly, or else fails."""
    dtype = port.dtype
    if port.shape not in [(1,), (-1,)] or not dtype.isnative or dtype.char not in "bhilqBHILQd":
        return {}
    return dict.fromkeys([float if dtype.kind == "f" else int, dtype.type], struct.Struct(dtype.char).pack)
