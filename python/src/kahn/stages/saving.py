"""A state as bytes. It holds only data: the stage's own code is named, and looked up again at a restore."""

import enum
import functools
import gc
import io
import operator
import pickle
from collections.abc import Callable
from types import CellType, CodeType, FunctionType
from typing import Any

import cloudpickle
import numpy as np

from . import nans, tables
from .arrays import Arrays, owning
from .code import Code, Name
from .constants import Constants, Held, Place, kind_of
from .sets import Ordered, needs_layout
from .stage import State
from .unpacking import CLASS_MAKERS

FUNCTION_ATTRIBUTES = ["__name__", "__qualname__", "__module__", "__defaults__", "__kwdefaults__", "__dict__"]
DICT_VIEWS = tuple(map(type, [{}.keys(), {}.values(), {}.items()]))


class Gone(Exception):
    """The state refers to something that the code no longer has."""


def dumps(value: object, code: Code, constants: Constants) -> bytes:
    copied: set[int] = set()
    held: dict[int, Held] = {}
    while True:
        arrays = Arrays(named={key: it.value for key, it in held.items() if isinstance(it.value, np.ndarray)})
        (saver := _Saver(file := io.BytesIO(), code, constants, arrays, copied, held)).dump(value)
        if more := saver.copied_parts() - copied:
            copied, held = copied | more, {}
        elif held or not (held := saver.held_parts()):
            break
    del saver
    if shared := arrays.again():
        _Saver(file := io.BytesIO(), code, constants, shared, copied, held).dump(value)
    return file.getvalue()


def loads(saved: bytes, code: Code, constants: Constants) -> Any:
    return _Restorer(io.BytesIO(saved), code, constants).load()


class _Part:
    """Stands for a part of the code. Calling it is what a `_Restorer` replaces."""

    def __init__(self, name: Name) -> None:
        self.name = name

    def __reduce__(self) -> tuple[Any, ...]:
        return _Part, (self.name,)


class _Within:
    """Stands for an array or a container in a constant."""

    def __init__(self, held: Held) -> None:
        self._held = held

    def __reduce__(self) -> tuple[Any, ...]:
        return _held, self._held[1:]


class _Saver(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(
        self,
        file: io.BytesIO,
        code: Code,
        constants: Constants,
        arrays: Arrays,
        copied: set[int],
        held: dict[int, Held],
    ) -> None:
        super().__init__(file)
        self._copied, self._held = copied, held
        self._referred: list[int] = []
        self._names, self._constants, self._arrays = code.names, constants, arrays
        self._unchanged: dict[int, tuple[Place, int | None]] | None = None
        self._sets: dict[int, Ordered] = {}

    def copied_parts(self) -> set[int]:
        """What it has saved, though a function that is a constant holds it too."""
        parts = self._constants.parts(self._unchanged or {})
        return parts and parts & self._saved()

    def held_parts(self) -> dict[int, Held]:
        """What the constants that it has referred to hold, if it has saved any of that. An object would rather stay
        itself than be copied along, so these are referred to as well."""
        held = self._constants.held_by(self._referred)
        return held if held and held.keys() & self._saved() else {}

    def _saved(self) -> set[int]:
        return {*self.memo.copy(), *self._arrays.owners(), *self._sets}

    def persistent_id(self, value: Any) -> object:
        """The only hook that sees a set, a list, a dict or a float."""
        if self._held and id(value) in self._held:
            return _Within(self._held[id(value)])
        if (type(value) is set or type(value) is frozenset) and needs_layout(value):
            return self._sets.setdefault(id(value), Ordered(value))
        return nans.STAND_INS.get(id(value))

    def reducer_override(self, value: Any) -> Any:
        if name := self._names.get(id(value)):
            return _Part, (name,)
        if self._constants.has(value):
            if self._unchanged is None:
                self._unchanged = self._constants.unchanged(self._copied)
            if reference := self._unchanged.get(id(value)):
                place, checksum = reference
                self._referred.append(id(value))
                return _constant, (kind_of(value), checksum, *place)
        if isinstance(value, enum.Enum) and id(type(value)) in self._names:
            # Python would save its value, which another member may have after a mend.
            if value.name in type(value).__members__:
                return _member, (type(value), value.name)
            if isinstance(value, enum.Flag) and value and sum(part.value for part in value) == value.value:
                return functools.reduce, (operator.or_, list(value))
        if isinstance(value, np.ndarray | np.void):
            return self._arrays.reduce(value)
        if isinstance(value, DICT_VIEWS):
            # cloudpickle would part it from its dict.
            return operator.methodcaller(type(value).__name__.partition("_")[2]), (
                gc.get_referents(value)[0],
            )
        if tables.is_table(value):
            return tables.reduce(value)
        if isinstance(value, CellType):
            # Closures that share a variable must go on sharing it.
            return _cell, (), _contents(value), None, None, _fill_cell
        if isinstance(value, FunctionType) and id(value.__code__) in self._names:
            parts = value.__code__, _Part(self._names[id(value.__globals__)]), value.__closure__
            attributes = {name: getattr(value, name) for name in FUNCTION_ATTRIBUTES}
            return _function, parts, attributes, None, None, _set_attributes
        return super().reducer_override(value)


def _member(kind: type[enum.Enum], name: str) -> enum.Enum:
    if name not in kind.__members__:
        raise Gone(f"`{kind.__name__}.{name}`")
    return kind[name]


def _constant() -> None:
    """A `_Restorer` calls its own in place of this."""


def _held() -> None:
    """The same."""


def _cell() -> CellType:
    return CellType()


def _contents(cell: CellType) -> tuple[object] | None:
    try:
        return (cell.cell_contents,)
    except ValueError:
        return None


def _fill_cell(cell: CellType, contents: tuple[object]) -> None:
    (cell.cell_contents,) = contents


def _function(code: CodeType, names: dict[str, Any], closure: tuple[CellType, ...] | None) -> FunctionType:
    return FunctionType(code, names, closure=closure)


def _set_attributes(function: FunctionType, attributes: dict[str, object]) -> None:
    for name, value in attributes.items():
        setattr(function, name, value)


class _Restorer(pickle.Unpickler):
    """It also reads the first format, in which the stage's classes are there whole."""

    def __init__(self, file: io.BytesIO, code: Code, constants: Constants) -> None:
        super().__init__(file)
        self._code, self._constants = code, constants

    def persistent_load(self, built: object) -> object:
        return built

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        if found is _Part:
            return self._part
        if found is _constant:
            return self._constant
        if found is _held:
            return self._held
        if module.startswith("numpy") and name == "_frombuffer":
            return functools.partial(owning, found)
        if module.startswith("cloudpickle") and name in CLASS_MAKERS:
            return functools.partial(self._class, found)
        if module.startswith("cloudpickle") and name == "_class_setstate":
            return lambda made, state: made if id(made) in self._code.names else found(made, state)
        return found

    def _part(self, name: Name) -> object:
        if (part := self._code.find(name)) is None:
            raise Gone(f"`{name[1]}`")
        return part

    def _constant(self, kind: object, checksum: int, *place: str | int) -> object:
        if (found := self._constants.find(kind, place, checksum)) is None:
            raise Gone(f"{place[0]}{''.join(f'[{step!r}]' for step in place[1:])}")
        return found

    def _held(self, holder: object, checksum: int, step: str | int) -> object:
        if (found := self._constants.find_held(holder, checksum, step)) is None:
            raise Gone(f"a part of a `{type(holder).__name__}`")
        return found

    def _class(self, make: Callable[..., type], *arguments: Any) -> object:
        """Only the classes that came with the code have a hyphen in their id."""
        identity = arguments[-2]
        if identity in self._code.classes:
            return self._code.classes[identity]
        if "-" not in identity:
            return make(*arguments)
        made = make(*arguments[:-2], None, arguments[-1])
        return self._part(("class", made.__qualname__, made.__module__))


def difference(state: State, restored: State, code: Code) -> str | None:
    """Where two states differ, like `state.table[2]`. What says itself how it is pickled is taken at its word."""
    waiting: list[tuple[str, object, object]] = [("state", state, restored)]
    seen = {}
    while waiting:
        place, one, other = waiting.pop()
        if id(one) in seen or id(one) in code.names:
            continue
        seen[id(one)] = one
        if type(one).__name__ != type(other).__name__ or _value(one) != _value(other):
            return place
        parts, others = _members(one, code), _members(other, code)
        if len(parts) != len(others):
            return place
        waiting += [(place + step, part, it) for (step, part), (_, it) in zip(parts, others, strict=True)]
    return None


def _value(value: object) -> object:
    if isinstance(value, np.ndarray | np.generic):
        plain = np.asarray(value)
        # The padding of records is no part of their value.
        is_raw = not (plain.dtype.hasobject or plain.dtype.names or plain.dtype.char in "gG")
        return plain.dtype, plain.shape, is_raw and plain.tobytes()
    if isinstance(value, float | complex):
        return repr(complex(value))
    if isinstance(value, set | frozenset):
        return len(value)
    return value if type(value) in (bool, int, str, bytes, bytearray) else None


def _members(value: Any, code: Code) -> list[tuple[str, object]]:
    members: list[tuple[str, object]] = []
    if isinstance(value, dict):
        members += [(f"[{key!r}]", item) for key, item in value.items()]
        members += [("", key) for key in value]
    elif isinstance(value, list | tuple):
        members += [(f"[{index}]", item) for index, item in enumerate(value)]
    elif type(value) is np.ndarray and value.dtype.names:
        members += [(f"[{field!r}]", value[field]) for field in value.dtype.names]
    own = [vars(owner) for owner in type(value).__mro__ if id(owner) in code.names]
    has_hook = any(hook in it for it in own for hook in ["__getstate__", "__reduce__", "__reduce_ex__"])
    if isinstance(value, State) or (own and not has_hook):
        members += sorted((f".{name}", item) for name, item in getattr(value, "__dict__", {}).items())
    return members
