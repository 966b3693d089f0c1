"""Sets that a stage goes through in its script's order, though their items have other hashes on workers.

That order differs from one run of a script to the next. What the script has made from it comes with the stage's code, and
what the stage has made from it lies in the state. So a state notes the orders that it has used, and a mend keeps those.

The design is explained in `journal/decisions/script-sets.md`.
"""

import collections
import dataclasses
import itertools
import zlib
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, Self, TypeVar

import numpy as np

from ..errors import StageError
from .sets import AnySet

Name = tuple[int, int, int]
"""A checksum of a set's items, its place among the stage's sets that have the same, and how many those are."""

Notes = dict[Name, tuple[bytes, bool, bytes]]
"""The `indexes`, `is_used` and `values` of orders."""

PLAIN = b"", False, b""
"""The note of a set that is plain, or was."""

NOTE_BYTES = 128

T = TypeVar("T")


def in_steady_order(items: AnySet) -> list[Any]:
    return sorted(items, key=_text_of)


def _text_of(item: object) -> list[str]:
    return sorted(map(repr, frozenset.__iter__(item) if isinstance(item, frozenset) else [item]))


@dataclasses.dataclass(eq=False)
class Order:
    """That of a set, and of its copies in a state."""

    name: Name
    indexes: bytes
    """Among the items in their steady order."""
    values: bytes
    """A digest of all in the stage that the script could have made by going through the set. A plain set has none."""
    is_used: bool = False
    is_kept: bool = False
    """Whether it is that of an earlier run of the script."""
    was_plain: bool = False
    """If so, nothing tells whether the state follows the order that the set had then."""

    def __reduce__(self) -> tuple[Any, ...]:
        return Order, (self.name, self.indexes, self.values)

    def __deepcopy__(self, _: object) -> Self:
        return self


class Scripted:
    """Items that are added later come last."""

    _items: Sequence[Any] = ()
    """In their steady order, in which its table is filled too."""
    order = Order((0, 0, 0), b"", b"")

    @staticmethod
    def of(plain: AnySet, values: bytes) -> "Scripted":
        items = in_steady_order(plain)
        made = ScriptedSet() if type(plain) is set else ScriptedFrozenSet(items)
        key = zlib.crc32(ascii(list(map(_text_of, items))).encode())
        made.__setstate__((items, Order((key, 0, 0), _indexes(items, plain), values), None))
        return made

    def __setstate__(self, parts: tuple[Any, ...]) -> None:
        self._items, self.order, present = parts
        if isinstance(self, set):
            self.update(self._items if present is None else present)

    def __reduce__(self) -> tuple[Any, ...]:
        present = self.steady_items()
        parts = self._items, self.order, None if present == self._items else present
        return type(self), () if isinstance(self, set) else (present,), parts

    def __iter__(self) -> Iterator[Any]:
        if self.order.was_plain:
            raise StageError(
                "the stage goes through a set that had the workers' order before this mend, and its new values may follow "
                f"another; mend it again, with this in place of the set: {tuple(set(self._items))}"
            )
        self.order.is_used = True
        return self._present(self.in_order())

    def in_order(self) -> Iterator[Any]:
        return map(self._items.__getitem__, memoryview(self.order.indexes).cast("I"))

    def __repr__(self) -> str:
        text = ", ".join(map(repr, self))
        return f"frozenset({{{text}}})" if isinstance(self, frozenset) else f"{{{text}}}" if text else "set()"

    def steady_items(self) -> list[Any]:
        return list(self._present(self._items))

    def _present(self: Any, first: Iterable[Any]) -> Iterator[Any]:
        yield from filter(self.__contains__, first)
        yield from sorted(self.difference(self._items), key=hash)


def _indexes(items: Sequence[Any], in_order: AnySet) -> bytes:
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


class ScriptSets:
    """Those of one stage. The `plain` ones were packed by an earlier release, or by a Python with a worker's hash seed."""

    def __init__(self, scripted: list[Scripted], plain: list[AnySet]) -> None:
        alike = collections.defaultdict(list)
        for it in [*scripted, *(Scripted.of(it, b"") for it in plain)]:
            alike[it.order.name[0]].append(it)
        self._sets = {(key, at, len(sets)): it for key, sets in alike.items() for at, it in enumerate(sets)}
        for name, it in self._sets.items():
            it.order.name = name
        self._are_plain = bool(plain) and not scripted

    def most_note_bytes(self) -> int:
        return sum(len(it.order.indexes) + NOTE_BYTES for it in self._sets.values() if it.order.values)

    def order(self, name: Name, indexes: bytes, values: bytes) -> Order:
        """That of a state's copy of a set."""
        found = _namesake(self._sets, name)
        return Order(name, indexes, values) if found is None else found.order

    def notes(self) -> Notes | None:
        """There are none if all are plain, as in the state of an earlier release."""
        notes = {}
        for name, it in self._sets.items():
            if (order := it.order).was_plain or not order.values:
                notes[name] = PLAIN
            elif order.is_used or order.is_kept:
                notes[name] = order.indexes, order.is_used, order.values
        return None if self._are_plain else notes

    def follow(self, notes: Notes | None) -> bool:
        """Gives them the orders that a state has noted, and tells whether any had another."""
        has_changed = False
        for name, it in self._sets.items():
            order, note = it.order, PLAIN if notes is None else _namesake(notes, name)
            if note == PLAIN:
                has_changed |= bool(order.values) and not order.was_plain
                order.was_plain = bool(order.values)
            elif note:
                indexes, is_used, values = note
                order.is_used |= is_used
                if indexes != order.indexes and (is_used or values == order.values):
                    order.indexes, order.is_kept, has_changed = indexes, True, True
                    if values != order.values:
                        raise StageError(
                            "the stage goes through a set that has another order in this run of its script, and its new "
                            f"values may follow that; mend it again, with this in place of the set: {tuple(it.in_order())}"
                        )
        return has_changed


def _namesake(named: dict[Name, T], name: Name) -> T | None:
    """If a mend has changed how many sets have these items, any of those may be the one."""
    if name in named:
        return named[name]
    return next((it for (key, _, count), it in named.items() if key == name[0] and count != name[2]), None)
