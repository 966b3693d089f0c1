"""Sets that a stage goes through in its script's order, though their items have other hashes on workers.

That order differs from one run of a script to the next. What the script has made from it comes with the stage's code, and
what the stage has made from it lies in the state. So a state notes the orders that it has used, and a mend keeps those.
"""

import collections
import itertools
import zlib
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np

from .sets import AnySet

Note = tuple[bytes, bool, bytes]
"""A set's `order`, `is_used` and `values`."""

Notes = dict[tuple[int, int], Note]
"""By a checksum of the items, and a count among the sets that have the same."""

NOTE_BYTES = 128


def in_steady_order(items: AnySet) -> list[Any]:
    return sorted(items, key=_text_of)


def _text_of(item: object) -> list[str]:
    return sorted(map(repr, frozenset.__iter__(item) if isinstance(item, frozenset) else [item]))


class Scripted:
    """Items that are added later come last."""

    _items: list[Any]
    """In their steady order, in which its table is filled too."""
    key: int
    order: bytes
    """Their indexes."""
    values: bytes
    """A digest of all in the stage that the script could have made by going through it."""
    is_used = is_reordered = False

    @staticmethod
    def of(plain: AnySet, values: bytes) -> "Scripted":
        items = in_steady_order(plain)
        made = ScriptedSet() if type(plain) is set else ScriptedFrozenSet(items)
        key = zlib.crc32(ascii(list(map(_text_of, items))).encode())
        made.__setstate__((items, key, _indexes(items, plain), values, None))
        return made

    def __setstate__(self, parts: tuple[Any, ...]) -> None:
        self._items, self.key, self.order, self.values, present = parts
        if isinstance(self, set):
            self.update(self._items if present is None else present)

    def __reduce__(self) -> tuple[Any, ...]:
        present = self.steady_items()
        parts = self._items, self.key, self.order, self.values, None if present == self._items else present
        return type(self), () if isinstance(self, set) else (self._items,), parts

    def __iter__(self) -> Iterator[Any]:
        self.is_used = True
        return self._present(map(self._items.__getitem__, memoryview(self.order).cast("I")))

    def __repr__(self) -> str:
        text = ", ".join(map(repr, self))
        return f"frozenset({{{text}}})" if isinstance(self, frozenset) else f"{{{text}}}" if text else "set()"

    def steady_items(self) -> list[Any]:
        return list(self._present(self._items))

    def _present(self: Any, first: Iterable[Any]) -> Iterator[Any]:
        yield from filter(self.__contains__, first)
        yield from sorted(self.difference(self._items), key=hash)

    def plain_order(self) -> bytes:
        """That which earlier releases gave it."""
        return _indexes(self._items, set(self._items))


def _indexes(items: list[Any], in_order: AnySet) -> bytes:
    places = dict(zip(map(id, items), itertools.count()))
    return np.array([places[id(it)] for it in in_order], np.uint32).tobytes()


class ScriptedSet(Scripted, set[Any]):
    def pop(self) -> Any:
        for item in self:
            self.remove(item)
            return item
        return super().pop()


class ScriptedFrozenSet(Scripted, frozenset[Any]):
    pass


def quietly_sorted(items: Iterable[Any], /, **how: Any) -> list[Any]:
    """A stage's `sorted`, which makes no use of a set's order unless a `key` leaves ties."""
    return sorted(items.steady_items() if isinstance(items, Scripted) and "key" not in how else items, **how)


class Reordered(Exception):
    """The state follows one order of a set, and the stage's values may follow another. It has the items in the first."""


def _keyed(sets: list[Scripted]) -> dict[tuple[int, int], Scripted]:
    counts: dict[int, Iterator[int]] = collections.defaultdict(itertools.count)
    return {(it.key, next(counts[it.key])): it for it in sets}


def notes_of(sets: list[Scripted]) -> Notes:
    noted = ((key, it) for key, it in _keyed(sets).items() if it.is_used or it.is_reordered)
    return {key: (it.order, it.is_used, it.values) for key, it in noted}


def earlier_notes(sets: list[Scripted]) -> Notes:
    """For a state of an earlier release, or of code with plain sets."""
    return {key: (it.plain_order(), False, it.values) for key, it in _keyed(sets).items()}


def follow(sets: list[Scripted], notes: Notes) -> bool:
    """Gives them the orders that a state has noted, and tells whether any had another."""
    has_changed = False
    for key, it in _keyed(sets).items():
        order, is_used, values = notes.get(key, (it.order, False, b""))
        if order != it.order and (is_used or values == it.values):
            it.order, it.is_reordered, has_changed = order, True, True
            if values != it.values:
                raise Reordered(tuple(it))
        it.is_used |= is_used
    return has_changed


def check_plain(sets: list[AnySet], notes: Notes) -> None:
    """These cannot be given another order, so their digest is none that a state has noted."""
    if notes:
        follow([Scripted.of(it, b"") for it in sets], notes)
