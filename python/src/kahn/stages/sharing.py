"""The arrays and containers that a state has in common with its constants.

Their values are saved like any others. A restore then gives the state the constants' own in place of the copies, or
fails. After a mend, the attributes that they lie in must be exactly as they were.

The design is explained in `journal/decisions/python-restores-share-or-fail.md`.
"""

import array
import zlib
from typing import Any

import numpy as np
from numpy.lib.array_utils import byte_bounds

from .arrays import Array, owner_of
from .constants import Attribute, Constants

MOST_COMPARED_BYTES = 16 << 20
"""Of the arrays that those were cut from. With more, a mend cannot be told to have left them alone."""


class Shared:
    """What lies in these attributes. It raises if one is gone, or cannot be compared."""

    def __init__(self, constants: Constants, attributes: list[Attribute]) -> None:
        self.attributes, self._constants = attributes, constants
        contents = [constants.contents_of(it) for it in attributes]
        self.parts: list[Any] = list(
            {key: part for it in contents for key, part in it.parts.items()}.values()
        )
        self.memories: dict[int, Array] = {}
        """The bytes of the parts that own memory, by their numbers. A constant may see only some of them."""
        outline: list[object] = [it.crc for it in contents]
        for number, part in enumerate(self.parts):
            if isinstance(part, bytearray | array.array):
                self.memories[number] = np.frombuffer(part, np.uint8)
            elif isinstance(part, np.ndarray) and part.nbytes:
                owner, buffer = owner_of(part)
                start = byte_bounds(owner if buffer is None else np.frombuffer(buffer, np.uint8))[0]
                outline.append((part.dtype, part.shape, part.strides, part.ctypes.data - start))
                if part is owner and part.dtype.hasobject:
                    outline.append(constants.checksum_of(part))
                elif part is owner and buffer is None:
                    self.memories[number] = _memory_of(part)
        outline += [it.nbytes for it in self.memories.values()]
        self.outline = zlib.crc32(repr(outline).encode())

    def values(self) -> int | None:
        """A checksum of all the memories."""
        if sum(it.nbytes for it in self.memories.values()) > MOST_COMPARED_BYTES:
            return None
        return zlib.crc32(repr([zlib.crc32(it.data) for it in self.memories.values()]).encode())

    def fits(self, outline: int, values: int | None, is_mended: bool) -> bool:
        """A state may have changed memory that no constant sees, and a restore writes that back. But it must not
        write over what a mend has put there."""
        return self.outline == outline and (not is_mended or values is not None and self.values() == values)

    def has(self, copies: dict[int, Any]) -> bool:
        """Whether the state's own parts are as they were. `open` may have put a clock's time or scratch space beside them."""

        def outline(part: Any) -> object:
            if isinstance(part, np.ndarray) and not part.dtype.hasobject:
                return type(part), part.dtype, part.shape, part.strides, part.ctypes.data
            return self._constants.checksum_of(part)

        return all(outline(copy) == outline(self.parts[number]) for number, copy in copies.items())

    def take(self, copies: dict[int, Any]) -> None:
        """Python's buffers are saved whole. An array's values have been written as its copy was made."""
        for number, copy in copies.items():
            if isinstance(copy, bytearray | array.array):
                self.memories[number][:] = np.frombuffer(copy, np.uint8)


def _memory_of(owner: Array) -> Array:
    # A view that was cut before its base was made read-only can still be written.
    is_writeable, owner.flags.writeable = owner.flags.writeable, True
    dense = np.asarray(owner).transpose(np.argsort(owner.strides)[::-1])
    owner.flags.writeable = is_writeable
    if not dense.flags.c_contiguous:
        raise ValueError("views cannot be laid over it")
    return dense.reshape(-1).view(np.uint8)
