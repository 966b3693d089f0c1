"""The objects that come with a stage's code and that equal only themselves, so that a state must not get copies."""

import array
import collections
import contextlib
import enum
import itertools
import pickle
import random
import zlib
from collections.abc import Iterable
from types import FunctionType, SimpleNamespace
from typing import Any

import numpy as np

from .arrays import owner_of
from .code import Code
from .nans import is_own_nan
from .outside import attributes_of, values_of
from .script_sets import Scripted

Place = tuple[str | int, ...]
"""The name of a global or an attribute, and then the keys and numbers that lead from there to an object."""

Attribute = tuple[object, str]
"""A constant, and the name of one of its attributes."""

CONTAINERS = (
    dict,
    list,
    set,
    bytearray,
    array.array,
    collections.deque,
    SimpleNamespace,
    random.Random,
    np.random.Generator,
)

MOST_ITEMS = 200_000
MOST_CONSTANTS = 20_000
MOST_BYTES = 64 << 10
"""An object that holds more is no constant."""


class Constants:
    """Sentinels, functions with data, and objects of the stage's own classes. Each is one for as long as all that it leads to stays as it
    was when this was made."""

    def __init__(self, code: Code | None = None) -> None:
        self._names = code.names if code else {}
        self._objects: dict[Place, object] = {}
        self._places: dict[int, Place] = {}
        self.nans: dict[Place, object] = {}
        named = list(values_of(code)) if code else []
        self.names = {name for (name, _), _ in named}
        """Those with which places begin."""
        self._find(collections.deque(((name,), value) for (name, _), value in named))
        # By a constant's `id`: the arrays and containers that it holds, by theirs.
        self._parts: dict[int, dict[int, object]] = {}
        self._first = {id(it): self._contents(it) for it in self._objects.values()}
        self._references = {key: (place, self._first[key][0]) for key, place in self._places.items()}
        self.may_have_changed = True
        """Whether an object may be known by its name alone."""
        self._by_sum: dict[tuple[object, int | None], list[object]] = collections.defaultdict(list)
        for it in self._objects.values():
            self._by_sum[kind_of(it), self._first[id(it)][0]].append(it)

    def _find(self, waiting: collections.deque[tuple[Place, Any]]) -> None:
        """The shortest way to an object is its place."""
        seen, room = {}, MOST_ITEMS
        while waiting and len(self._objects) < MOST_CONSTANTS:
            place, value = waiting.popleft()
            if is_own_nan(value):
                self.nans[(*place, len(self.nans)) if place in self.nans else place] = value
            if id(value) in seen or id(value) in self._names:
                continue
            seen[id(value)] = value
            items: Any = ()
            if isinstance(value, dict):
                items = (
                    step
                    for number, (key, item) in enumerate(value.items())
                    for step in [(key if isinstance(key, str) else number, item), (-1 - number, key)]
                )
            elif isinstance(value, list | tuple):
                items = enumerate(value)
            elif isinstance(value, SimpleNamespace):
                items = vars(value).items()
            elif (
                type(value) is object
                or id(kind_of(value)) in self._names
                and not isinstance(value, enum.Enum)
            ):
                items = _data_of(value).items()
                if type(value).__eq__ is object.__eq__:
                    # Another file may have a global of the same name.
                    if place in self._objects:
                        place = (*place, len(self._objects))
                    self._objects[place], self._places[id(value)] = value, place
            for step, item in itertools.islice(items, room):
                if not (is_plain := isinstance(item, int | float | str)) or is_own_nan(item):
                    waiting.append(((*place[:8], step), item))
                    room -= not is_plain

    def _contents(self, value: object) -> tuple[int | None, list[int]]:
        """A checksum, unless it is too large or cannot be pickled, and the `id`s of the constants that it holds."""
        try:
            contents = self._dumped(_data_of(value))
        except Exception:  # noqa: BLE001
            return None, []
        self._parts[id(value)] = contents.parts
        return contents.crc, contents.held

    def _dumped(self, value: object) -> "Contents":
        (contents := Contents(self._names, self._places)).dump(value)
        return contents

    def contents_of(self, attribute: Attribute) -> "Contents":
        holder, name = attribute
        return self._dumped(_data_of(holder)[name])

    def checksum_of(self, value: object) -> int:
        return self._dumped(value).crc

    def has(self, value: object) -> bool:
        return id(value) in self._places

    def parts(self, keys: Iterable[int]) -> set[int]:
        """The `id`s of what the functions among these constants hold that can change."""
        return {part for key in keys if self._is_function(key) for part in self._parts[key]}

    def _is_function(self, key: int) -> bool:
        return isinstance(self._objects[self._places[key]], FunctionType)

    def attributes_with(self, keys: Iterable[int], parts: set[int]) -> list[Attribute]:
        """Those of these unchanged constants, and of the ones that they lead to, that hold any of these parts."""
        found: list[Attribute] = []
        seen = set(waiting := list(keys))
        for key in waiting:
            holder, (_, others) = self._objects[self._places[key]], self._first[key]
            waiting += [it for it in dict.fromkeys(others) if it not in seen]
            seen.update(others)
            if not parts.isdisjoint(self._parts[key]):
                attributes = [(holder, name) for name in _data_of(holder)]
                found += [it for it in attributes if not parts.isdisjoint(self.contents_of(it).parts)]
        return found

    def unchanged(self, copied: set[int]) -> dict[int, tuple[Place, int | None]]:
        """The arguments of `find`, by the object's `id`. A function that holds something `copied` would be parted from it."""
        holders, changed = collections.defaultdict(list), []
        for value in self._objects.values():
            checksum, held = first = self._first[id(value)]
            if checksum is None or self._contents(value) != first or copied & self.parts([id(value)]):
                changed.append(id(value))
            for other in held:
                holders[other].append(id(value))
        left = set(self._places)
        while changed:
            if (key := changed.pop()) in left:
                left.remove(key)
                changed += holders[key]
        return {key: reference for key, reference in self._references.items() if key in left}

    def refer_to(self, other: "Constants", unopened: tuple["Constants", "Constants"]) -> None:
        """Has states name the constants of an instance of the same code with other settings, and copy those that it lacks.
        `unopened` are both instances' from before `open`, which are the same objects in each whatever that did to them."""
        own_unopened, others_unopened = unopened

        def twin_of(key: int) -> int | None:
            if key in own_unopened._places:
                twin = others_unopened._objects.get(own_unopened._places[key])
                return id(twin) if other.has(twin) else None
            twin = other._objects.get(self._places[key])
            is_alike = (
                other.has(twin)
                and not others_unopened.has(twin)
                and self._name_of_kind(self._objects[self._places[key]]) == other._name_of_kind(twin)
                and self._first[key][0] == other._first[id(twin)][0]
            )
            return id(twin) if is_alike else None

        twins = {key: twin for key in self._places if (twin := twin_of(key)) is not None}
        # What `open` has made is the same only if all that it holds is.
        while parted := [
            key
            for key, twin in twins.items()
            if key not in own_unopened._places
            and list(map(twins.get, self._first[key][1])) != other._first[twin][1]
        ]:
            twins = {key: twin for key, twin in twins.items() if key not in parted}
        self._references = {key: other._references[twin] for key, twin in twins.items()}

    def _name_of_kind(self, value: object) -> object:
        return self._names.get(id(kind_of(value)))

    def find(self, kind: object, place: Place, checksum: int) -> object:
        """After a mend it is the one of that name, or else the only one that is as it was. A number is no name."""
        found, alike = self._objects.get(place), self._by_sum.get((kind, checksum), [])
        is_named = self.may_have_changed and all(map(_is_name, place))
        if kind_of(found) is kind and (self._first[id(found)][0] == checksum or is_named):
            return found
        return alike[0] if len(alike) == 1 else None


def kind_of(value: object) -> object:
    return value.__code__ if isinstance(value, FunctionType) else type(value)


def _data_of(value: object) -> dict[str, object]:
    if not isinstance(value, FunctionType):
        return attributes_of(value)
    data: dict[str, object] = {
        "defaults": (value.__defaults__, value.__kwdefaults__),
        "attributes": vars(value),
    }
    for name, cell in zip(value.__code__.co_freevars, value.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):
            data[f"variable {name}"] = cell.cell_contents
    return data


def _is_name(step: object) -> bool:
    return isinstance(step, str)


class Contents(pickle.Pickler):
    def __init__(self, names: dict[int, Any], places: dict[int, Place]) -> None:
        super().__init__(self)
        self._names, self._places, self._bytes = names, places, 0
        self.crc = 0
        self.held: list[int] = []
        self.parts: dict[int, object] = {}

    def write(self, data: Any) -> None:
        self._count(memoryview(data).nbytes)
        self.crc = zlib.crc32(data, self.crc)

    def _count(self, more: int) -> None:
        self._bytes += more
        if self._bytes > MOST_BYTES:
            raise OverflowError

    def reducer_override(self, value: object) -> Any:
        """The script's order of a set may be another after a mend."""
        return (list, (value.steady_items(),)) if isinstance(value, Scripted) else NotImplemented

    def persistent_id(self, value: object) -> object:
        if type(value) is str:
            # Whether two equal texts are one object differs from one unpacking to the next.
            return value.encode(errors="surrogatepass")
        if id(value) in self._places:
            self.held.append(id(value))
            return 0
        if isinstance(value, np.ndarray):
            self._count(value.nbytes // 2)
            if value.flags.writeable:
                self.parts |= {id(it): it for it in (value, *owner_of(value)) if it is not None}
        elif id(value) not in self._names and (
            isinstance(value, CONTAINERS)
            or id(type(value)) in self._names
            and not isinstance(value, tuple | enum.Enum)
        ):
            self.parts[id(value)] = value
        return repr(self._names[id(value)][:2]) if id(value) in self._names else None
