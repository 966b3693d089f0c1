"""Giving a restored set the order of the one that was saved.

A set's order, now and after later changes, follows from its hash table: the size, the slot of each item, the marks that
removed items leave, and where `pop` goes on. A pickle has none of those, and Python has no way to ask for them or to
set them. So the table is read and rearranged in memory, where CPython's header `setobject.h` says that it is.
"""

import ctypes
import dataclasses
import enum
import functools
import inspect
import sys
import sysconfig
import zlib
from typing import Any

import numpy as np
from numpy.typing import NDArray

AnySet = set[Any] | frozenset[Any]
Layout = tuple[bytes, int, int]
"""What each slot holds, the slot at which `pop` goes on, and a checksum of the items' hashes."""

EMPTY, USED, REMOVED = range(3)
REMOVED_HASH = -1
SMALL_SLOTS = 8
MOST_REBUILT = 1000
ENTRY = np.dtype([("key", np.uintp), ("hash", np.intp)])


class Ordered:
    """Stands for a set in a pickle."""

    def __init__(self, items: AnySet) -> None:
        self._items = items

    def __reduce__(self) -> tuple[Any, ...]:
        parts = list(self._items), _layout_of(self._items)
        return (set, (), parts, None, None, _fill) if type(self._items) is set else (_frozen, parts)


def _fill(items: set[object], parts: tuple[list[object], Layout]) -> None:
    items.update(parts[0])
    _arrange(items, *parts)


def _frozen(in_order: list[object], layout: Layout) -> frozenset[object]:
    _arrange(items := frozenset(in_order), in_order, layout)
    return items


class _Header(ctypes.Structure):
    _fields_ = (
        *((name, ctypes.c_ssize_t) for name in ("fill", "used", "mask")),
        ("table", ctypes.c_void_p),
        *((name, ctypes.c_ssize_t) for name in ("hash", "finger")),
        ("small_table", ctypes.c_byte * (SMALL_SLOTS * ENTRY.itemsize)),
        ("weak_references", ctypes.c_void_p),
    )


def _header(items: AnySet) -> _Header:
    return _Header.from_address(id(items) + object.__basicsize__)


def _table(address: int, slots: int) -> NDArray[Any]:
    return np.frombuffer(memoryview((ctypes.c_byte * (slots * ENTRY.itemsize)).from_address(address)), ENTRY)


@functools.cache
def _removed_key() -> int | None:
    """What marks a removed item, unless this Python's sets are of another make."""
    if sysconfig.get_config_var("Py_GIL_DISABLED"):
        return None
    if set.__basicsize__ != object.__basicsize__ + ctypes.sizeof(_Header):
        return None
    probe = set()
    probe.update([1, 2])
    probe.remove(2)
    header = _header(probe)
    found = header.fill, header.used, header.mask, header.table
    if found != (2, 1, SMALL_SLOTS - 1, ctypes.addressof(header.small_table)):
        return None
    _, used, removed, *_ = _table(header.table, SMALL_SLOTS).tolist()
    return int(removed[0]) if used == (id(1), 1) and removed[1] == REMOVED_HASH else None


def is_hashed_alike(value: Any, has_random_seed: bool = bool(sys.flags.hash_randomization)) -> bool:
    """Whether it has the same hash in each run of this script, and on workers, which don't randomize those of texts."""
    if isinstance(value, set | frozenset | tuple):
        return all(is_hashed_alike(it, has_random_seed) for it in value)
    if dataclasses.is_dataclass(type(value)) and inspect.isfunction(type(value).__hash__):
        return all(
            is_hashed_alike(getattr(value, field.name, None), has_random_seed)
            for field in dataclasses.fields(value)
        )
    if isinstance(value, str | bytes | enum.Enum):
        return not has_random_seed
    return isinstance(value, int | float | complex | np.number) and value == value  # noqa: PLR0124


def needs_layout(items: AnySet) -> bool:
    """Most small sets are just as adding their items in order would make them, which is what a pickle does."""
    if _removed_key() is None:
        return False
    return len(items) > MOST_REBUILT or _raw(items) != _raw(set(iter(items)))


def _raw(items: AnySet) -> tuple[bytes, int]:
    header = _header(items)
    return ctypes.string_at(header.table, (header.mask + 1) * ENTRY.itemsize), header.finger


def _layout_of(items: AnySet) -> Layout:
    header = _header(items)
    table = _table(header.table, header.mask + 1)
    slots = (table["key"] != 0).astype(np.uint8) + (table["hash"] == REMOVED_HASH)
    return zlib.compress(slots.tobytes(), 1, -15), header.finger, _sum(table["hash"][slots == USED])


def _sum(hashes: NDArray[Any]) -> int:
    return zlib.crc32(hashes.tobytes())


def _arrange(items: AnySet, in_order: list[object], layout: Layout) -> None:
    """Items that are hashed by their address have no order to go back to, so their set is left as it is."""
    if (removed_key := _removed_key()) is None:
        return
    packed, finger, checksum = layout
    slots = np.frombuffer(zlib.decompress(packed, -15), np.uint8)
    header = _header(items)
    old = _table(header.table, header.mask + 1)
    entries = np.sort(old[(old["key"] != 0) & (old["hash"] != REMOVED_HASH)], order="key")
    keys = np.fromiter(map(id, in_order), np.uintp, len(in_order))
    if not np.array_equal(np.sort(keys), entries["key"]) or len(keys) != np.count_nonzero(slots == USED):
        return
    entries = entries[np.searchsorted(entries["key"], keys)]
    if _sum(entries["hash"]) != checksum:
        return
    small = ctypes.addressof(header.small_table)
    address = small if len(slots) == SMALL_SLOTS else _allocate(len(slots), ENTRY.itemsize)
    if not address:
        raise MemoryError
    # The same items stay in the set, so no count of references changes.
    table = _table(address, len(slots))
    table[:], table[slots == USED], table[slots == REMOVED] = (0, 0), entries, (removed_key, REMOVED_HASH)
    earlier, header.table, header.mask = header.table, address, len(slots) - 1
    header.fill, header.finger = np.count_nonzero(slots), finger
    if earlier != small:
        _free(earlier)


_allocate = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.c_size_t, ctypes.c_size_t)(
    ("PyMem_Calloc", ctypes.pythonapi)
)
_free = ctypes.PYFUNCTYPE(None, ctypes.c_void_p)(("PyMem_Free", ctypes.pythonapi))
