"""The objects that come with a stage's code, which a state can refer to and which may be told apart by identity."""

import enum
from collections.abc import Iterator
from typing import Any

from .code import Code
from .outside import attributes_of, sum_of, values_of

Place = tuple[str | int, ...]
"""The name of a global or an attribute, and then the numbers of the items that lead from there to an object."""

DEEPEST = 3
LONGEST_CONTAINER = 1000
HOOKS = {"__new__", "__getstate__", "__setstate__", "__reduce__", "__reduce_ex__"}


class Constants:
    """Those of the stage's own plain classes, and sentinels, as they are when this is made."""

    def __init__(self, code: Code) -> None:
        self._code = code
        self._objects: dict[Place, tuple[object, object]] = {}
        self._places: dict[int, Place] = {}
        for (name, _), value in values_of(code):
            for place, found in self._within((name,), value):
                # Another file may have a global of the same name.
                while place in self._objects:
                    place = (*place, "")
                self._places[id(found)], self._objects[place] = place, (found, sum_of(code, found))

    def _within(self, place: Place, value: Any) -> Iterator[tuple[Place, object]]:
        items: list[object] = []
        if isinstance(value, dict | list | tuple):
            if len(value) <= LONGEST_CONTAINER:
                items = [*value.values(), *value] if isinstance(value, dict) else list(value)
        elif self._is_plain(value) and id(value) not in self._places:
            yield place, value
            items = list(attributes_of(value).values())
        for number, item in enumerate(items if len(place) < DEEPEST else []):
            yield from self._within((*place, number), item)

    def _is_plain(self, value: object) -> bool:
        owners = type(value).__mro__[:-1]
        return (
            not isinstance(value, type | enum.Enum)
            and id(value) not in self._code.names
            and all(id(it) in self._code.names or it.__module__ in ("abc", "typing") for it in owners)
            and not any(HOOKS & vars(it).keys() for it in owners)
        )

    def reference(self, value: object) -> tuple[object, ...] | None:
        """The arguments of `find` that give such an object again."""
        if (place := self._places.get(id(value))) is None:
            return None
        first = self._objects[place][1]
        return place, self._code.identity, first if first == sum_of(self._code, value) else None

    def find(self, place: Place, identity: bytes, unchanged: object) -> tuple[object, bool]:
        """The object, or None, and whether it takes the attributes that it was saved with. After a mend, one that
        was a constant is what the new code makes it, and one that had changed is just a part of the state."""
        found, now = self._objects.get(place, (None, None))
        if identity == self._code.identity:
            return found, True
        if unchanged is None:
            return None, True
        alike = [it for it, first in self._objects.values() if first == unchanged]
        if now != unchanged and len(place) > 1 and len(alike) == 1:
            return alike[0], False
        return found, False
