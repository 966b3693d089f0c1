"""Finding what firings leave outside the state, which a recovery would lose."""

import array
import collections
import contextlib
import enum
import functools
import inspect
import itertools
import pickle
import random
import zlib
from collections.abc import Iterator
from types import CellType, FunctionType, SimpleNamespace
from typing import Any

import numpy as np

from .arrays import Array
from .code import Code
from .reflection import Unsent
from .script_sets import Scripted

WATCHED_BYTES = 1 << 20
"""Of a larger value, only so much and its length are watched."""

Place = tuple[str, int]
"""The name of something outside the state, and the number of an array in it."""

Left = dict[Place, Array]
"""Arrays outside the state, in which firings have left something."""

# Any other object of an installed package may keep caches of its own, and is not looked into.
DATA = (
    *(dict, list, tuple, set, collections.deque, array.array, SimpleNamespace, itertools.count),
    *(complex, np.generic, np.dtype, random.Random, np.random.Generator, np.random.BitGenerator),
    np.random.RandomState,
    Scripted,
)


class Outside:
    """The stage's attributes, and its code's globals, class attributes, closures and defaults. Arrays among them may
    be scratch space, so only `Scratch` and `Traces` look at their values."""

    def __init__(self, code: Code, state: object) -> None:
        self._code = code
        # What `start` has put in the state changes with it.
        kept = _Digest(code, state).changeable()
        digests = ((name, _Digest(code, value)) for name, value in values_of(code))
        self._sums = {name: None if kept & (it.changeable() | {name[1]}) else it.sum for name, it in digests}

    def changed(self) -> str | None:
        """The name of something that is no longer as it was."""
        for name, value in values_of(self._code):
            if (before := self._sums.get(name, ())) is not None and _Digest(self._code, value).sum != before:
                return name[0]
        return None


class Scratch:
    """The arrays outside a new instance's state, before its first firing."""

    def __init__(self, code: Code) -> None:
        self._code, self._before = code, _samples(code)

    def written(self) -> set[Place]:
        """After that firing, those that it has changed."""
        return _changed(self._before, self._code)

    def carried(self, older: Code) -> str | None:
        """After that firing, the name of an array to which an older instance has written something else in it."""
        others = _samples(older)
        for place, after in _samples(self._code).items():
            before, other = self._before.get(place, after), others.get(place, after)
            is_alike = len({(it.shape, it.dtype) for it in (before, after, other)}) == 1
            if is_alike and ((before != after) & (other != after)).any():
                return place[0]
        return None


class Traces:
    """The arrays outside an instance's state, as its first firing has left them."""

    def __init__(self, code: Code) -> None:
        self._code, self._first = code, _samples(code)

    def since(self) -> Left:
        """Those that later firings have changed."""
        changed = _changed(self._first, self._code)
        return {place: it for place, it in _arrays(self._code).items() if place in changed}


def _changed(before: dict[Place, Array], code: Code) -> set[Place]:
    return {at for at, now in _samples(code).items() if before.get(at, now).tobytes() != now.tobytes()}


def copy_arrays(arrays: Left, code: Code) -> None:
    """Into another instance's of the same places."""
    for place, own in _arrays(code).items():
        if place in arrays and (own.shape, own.dtype) == (arrays[place].shape, arrays[place].dtype):
            own[...] = arrays[place]


def checksums(code: Code) -> set[tuple[str, object]]:
    """Of all that is outside the state, arrays too, each with its name."""
    sums = {(name, _Digest(code, value).sum) for (name, _), value in values_of(code)}
    return {*sums, *((name, (at, zlib.crc32(it.tobytes()))) for (name, at), it in _samples(code).items())}


def _arrays(code: Code) -> dict[Place, Array]:
    named: dict[str, list[Array]] = collections.defaultdict(list)
    for (name, _), value in values_of(code):
        named[name] += _Digest(code, value).arrays
    return {(name, number): it for name, found in named.items() for number, it in enumerate(found)}


def _samples(code: Code) -> dict[Place, Array]:
    arrays = _arrays(code)
    most = max(WATCHED_BYTES // max(len(arrays), 1), 1)
    return {
        place: np.frombuffer(found.flat[: most // found.itemsize + 1].tobytes(), f"V{found.itemsize}")
        for place, found in arrays.items()
        if found.nbytes
    }


def values_of(code: Code) -> Iterator[tuple[tuple[str, int], object]]:
    """Each with its name, and a number that tells it from namesakes."""
    yield from (((f"`self.{name}`", 0), value) for name, value in attributes_of(code.stage).items())
    for (sort, title, *_), part in code.parts():
        if sort == "module":
            yield from (((f"the global `{name}`", id(part)), it) for name, it in _plain(part).items())
        elif sort == "class":
            yield from (((f"`{title}.{name}`", id(part)), it) for name, it in _plain(vars(part)).items())
    for function in code.functions:
        title = function.__qualname__
        own = function.__defaults__, function.__kwdefaults__, _plain(vars(function))
        yield (f"a default or attribute of `{title}`", id(function)), own
        for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
            with contextlib.suppress(ValueError):
                yield (f"the variable `{name}` around `{title}`", id(cell)), cell.cell_contents


def _plain(names: Any) -> dict[str, object]:
    """Without what Python itself keeps there, or what was not sent."""
    return {
        name: it
        for name, it in names.items()
        if not (name.startswith("_") and name.endswith("_") or type(it) is Unsent)
    }


def attributes_of(value: object) -> dict[str, object]:
    kind = type(value)
    slots = [
        name for owner in kind.__mro__ for name, it in vars(owner).items() if inspect.ismemberdescriptor(it)
    ]
    names = getattr(value, "__dict__", {}) | {name: getattr(value, name, None) for name in slots}
    return {
        name: it
        for name, it in _plain(names).items()
        if not isinstance(getattr(kind, name, None), functools.cached_property)
    }


class _Enough(Exception):
    pass


class _Digest(pickle.Pickler):
    def __init__(self, code: Code, value: object) -> None:
        super().__init__(self)
        self._names, self._crc, self._bytes = code.names, 0, 0
        self.arrays: list[Array] = []
        self._closures: set[int] = set()
        with contextlib.suppress(_Enough, RecursionError):
            self.dump(value)
        self.sum = self._crc, len(value) if isinstance(value, dict | list | set | collections.deque) else 0

    def write(self, data: Any) -> None:
        self._crc, self._bytes = zlib.crc32(data, self._crc), self._bytes + memoryview(data).nbytes
        if self._bytes > WATCHED_BYTES:
            raise _Enough

    def changeable(self) -> set[int]:
        """The `id`s of the containers and objects in it, and of the functions that are saved with their variables."""
        return self._closures | {
            key
            for key, (_, it) in self.memo.copy().items()
            if key not in self._names
            and (
                self._is_own(it) or isinstance(it, DATA) and not isinstance(it, tuple | frozenset | np.dtype)
            )
        }

    def _is_own(self, value: object) -> bool:
        return id(type(value)) in self._names and not isinstance(value, enum.Enum | type)

    def reducer_override(self, value: Any) -> Any:
        if value is tuple:
            return NotImplemented
        if isinstance(value, np.ndarray) and not value.dtype.hasobject:
            self.arrays += [np.asarray(value)] * value.flags.writeable
            return tuple, (), value.shape
        if (
            isinstance(value, FunctionType)
            and id(value) not in self._names
            and id(value.__code__) in self._names
        ):
            self._closures |= {id(value), *map(id, value.__closure__ or ())}
            return tuple, (), (value.__defaults__, value.__kwdefaults__, vars(value), value.__closure__)
        if isinstance(value, CellType):
            with contextlib.suppress(ValueError):
                return tuple, (), [value.cell_contents]
        if self._is_own(value) and id(value) not in self._names:
            items = [base(value) for base in (dict, list, set) if isinstance(value, base)]
            return tuple, (), (type(value).__name__, attributes_of(value), items)
        if isinstance(value, np.random.Generator | np.random.RandomState | np.random.BitGenerator):
            holder: Any = getattr(value, "bit_generator", None) or getattr(value, "_bit_generator", value)
            return tuple, (), repr(holder.state)
        if isinstance(value, np.generic | np.dtype | itertools.count):
            return tuple, (), repr(value)
        if isinstance(value, DATA):
            return NotImplemented
        return tuple, (), (type(value).__name__, isinstance(value, enum.Enum) and value.name)
