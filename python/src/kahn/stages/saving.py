"""A state as bytes. It holds only data: the stage's own code is named, and looked up again at a restore."""

import enum
import functools
import gc
import io
import mmap
import operator
import pickle
from collections.abc import Callable
from types import CellType, CodeType, FunctionType, MappingProxyType
from typing import Any, NamedTuple

import cloudpickle
import numpy as np
from numpy.lib.array_utils import byte_bounds

from . import nans, repairs, tables
from .arrays import Arrays, overlap, owner_of, owning
from .code import Code, Name
from .constants import Attribute, Constants, Place, kind_of
from .earlier import Earlier
from .script_sets import Order
from .sets import Ordered, needs_layout
from .sharing import Shared
from .stage import State
from .unpacking import CLASS_MAKERS

FUNCTION_ATTRIBUTES = ["__name__", "__qualname__", "__module__", "__defaults__", "__kwdefaults__", "__dict__"]
DICT_VIEWS = tuple(map(type, [{}.keys(), {}.values(), {}.items()]))


class Gone(Exception):
    """The state refers to something that the code no longer has."""


def dumps(value: object, code: Code, constants: Constants, trailer: bytes = b"") -> bytes:
    """`loads` ignores the trailer."""
    copied, cuts = set[int](), True
    while True:
        (saver := _Saver(file := io.BytesIO(), code, constants, arrays := Arrays(), copied, cuts)).dump(value)
        if saver.may_have_parted_a_view():
            cuts = False
        elif more := saver.copied_parts() - copied:
            copied |= more
        else:
            break
    if again := arrays.again():
        del saver
        (saver := _Saver(file := io.BytesIO(), code, constants, arrays := again, copied, cuts)).dump(value)
    if found := saver.copying_tables:
        _check_copying_tables(value, found, _Saver(io.BytesIO(), code, constants, Arrays(), copied))
    if not (attributes := saver.shared_attributes()):
        file.write(trailer)
        return file.getvalue()
    objects = saver.objects()
    del saver, file
    new_saver = functools.partial(_Saver, code=code, constants=constants, copied=copied)
    try:
        return (
            _dumps_sharing(value, code, Shared(constants, attributes), objects, arrays, new_saver) + trailer
        )
    except Exception as error:
        raise pickle.PicklingError(
            f"a recovery would part it from {_named(attributes)}, since {error}; make that object in `start`"
        ) from error


def _named(attributes: list[Attribute]) -> str:
    return " or ".join(dict.fromkeys(f"`{type(holder).__name__}.{name}`" for holder, name in attributes))


def _check_copying_tables(value: object, found: list[Any], saver: "_Saver") -> None:
    """Such a table is restored with new columns, so nothing else may lead to its old ones."""
    saver.stand_ins |= dict.fromkeys(map(id, found), "table")
    saver.dump(value)
    saved = saver.saved()
    for name, column in (it for table in found for it in table.columns.items()):
        if id(owner_of(np.asarray(column))[0] if isinstance(column, np.ndarray) else column) in saved:
            raise pickle.PicklingError(
                f"a recovery would part the column `{name}` from its table; use a plain `Table` or `QTable`, or look the column up in `fire`"
            )


def _dumps_sharing(
    value: object,
    code: Code,
    shared: Shared,
    objects: set[int],
    arrays: Arrays,
    new_saver: Callable[..., "_Saver"],
) -> bytes:
    """`objects` and `arrays` are what a plain pickle of it has met."""
    met, parts = arrays.owners(), dict(enumerate(shared.parts))
    owners = {number: it for number, it in parts.items() if id(it) in met}
    sizes = {number: shared.memories[number].nbytes for number in owners if number in shared.memories}
    # A view of objects is made from its owner.
    copies = {
        number: it
        for number, it in parts.items()
        if id(it) in objects or number in owners and it.dtype.hasobject
    }
    memories = [(it, _Numbered(_memory, number)) for number, it in owners.items()]
    new_saver(places := io.BytesIO(), arrays=Arrays()).dump(shared.attributes)
    heading = _Sharing(code.identity, places.getvalue(), shared.outline, shared.values(), sizes)
    pickle.dump(heading, file := io.BytesIO())
    new_saver(file, arrays=arrays.over(memories, objects)).dump(copies)
    saver = new_saver(file, arrays=arrays.over(memories, objects))
    saver.stand_ins |= {id(it): _Numbered(_shared_part, number) for number, it in copies.items()}
    saver.dump(value)
    return file.getvalue()


def may_name_a_constant(saved: bytes) -> bool:
    return _constant.__name__.encode() in saved


def _is_earlier_codes(state: Any, code: Code) -> bool:
    """Whether an earlier release saved it, under other code. The first format doesn't say under which."""
    match state:
        case tuple((_, _, _)):
            return True
        case tuple((_, _, _, identity)):
            return bool(identity != code.identity)
    return False


def loads(saved: bytes, code: Code, constants: Constants) -> Any:
    first = _Restorer(file := io.BytesIO(saved), code, constants, earlier := Earlier(code, False)).load()
    if _is_earlier_codes(first, code) and earlier.unmatched():
        del first
        first = _Restorer(io.BytesIO(saved), code, constants, earlier := Earlier(code, True)).load()
        if name := earlier.unmatched():
            raise Gone(f"`{name}`")
    if not isinstance(first, _Sharing):
        return first
    attributes = loads(first.attributes, code, constants)
    try:
        shared, is_mended = Shared(constants, attributes), first.identity != code.identity
        is_same = shared.fits(first.outline, first.values, is_mended)
        memories = {number: shared.memories[number] for number in first.sizes}
        if not is_same and is_mended or first.sizes != {number: it.nbytes for number, it in memories.items()}:
            raise ValueError
        copies = _Restorer(file, code, constants, earlier, {_memory: memories}).load()
        if not (is_same or shared.has(copies)):
            raise ValueError
    except (LookupError, OverflowError, TypeError, ValueError):
        raise Gone(f"a part of {_named(attributes)}") from None
    shared.take(copies)
    return _Restorer(file, code, constants, earlier, {_memory: memories, _shared_part: shared.parts}).load()


class _Sharing(NamedTuple):
    """Heads a state that shares parts with constants. Two pickles follow: copies of those by number, and the state."""

    identity: bytes
    attributes: bytes
    outline: int
    values: int | None
    sizes: dict[int, int]
    """Of the memories."""


class _Part:
    """Stands for a part of the code. Calling it is what a `_Restorer` replaces."""

    def __init__(self, name: Name) -> None:
        self.name = name

    def __reduce__(self) -> tuple[Any, ...]:
        return _Part, (self.name,)


class _Numbered:
    """Stands for a shared part, or for its memory."""

    def __init__(self, sort: Callable[[], None], number: int) -> None:
        self._call = sort, (number,)

    def __reduce__(self) -> tuple[Any, ...]:
        return self._call


def _nan_stand_ins(code: Code, constants: Constants) -> dict[int, object]:
    """The arguments of `_Restorer._nan`, by the `id` of each NaN that the stage has outside its state."""
    places = {id(it): place for place, it in reversed(constants.nans.items())}
    indexes = {id(it): at for at, it in enumerate(code.nans)}
    return {
        id(it): (places.get(id(it), ()), indexes.get(id(it)), len(code.nans), pickle.dumps(it))
        for it in [*constants.nans.values(), *code.nans]
    }


class _Saver(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(
        self,
        file: io.BytesIO,
        code: Code,
        constants: Constants,
        arrays: Arrays,
        copied: set[int],
        cuts: bool = False,
    ) -> None:
        """If it `cuts`, a `memoryview` is saved without the rest of its buffer."""
        super().__init__(file)
        self._copied, self._cuts = copied, cuts
        # By the `id` of each such buffer: itself, and where those views lie.
        self._cut: dict[int, tuple[object, list[tuple[int, int]]]] = {}
        self._nans = nans.Nans()
        self.stand_ins: dict[int, object] = {**_nan_stand_ins(code, constants), **nans.STAND_INS}
        self.copying_tables: list[object] = []
        self._referred: list[int] = []
        self._names, self._constants, self._arrays = code.names, constants, arrays
        self._unchanged: dict[int, tuple[Place, int | None]] | None = None
        self._sets: dict[int, Ordered] = {}

    def may_have_parted_a_view(self) -> bool:
        """Whether the state, another view or a constant may lead to what it has cut."""
        return bool(self._cut) and (
            self._unchanged is not None
            or not self.objects().isdisjoint(self._cut)
            or any(overlap(spans) for _, spans in self._cut.values())
        )

    def copied_parts(self) -> set[int]:
        """What it has saved, though a function that is a constant holds it too."""
        parts = self._constants.parts(self._unchanged or {})
        return parts and parts & self.saved()

    def shared_attributes(self) -> list[Attribute]:
        """Where the constants that it has referred to hold something that it has saved."""
        return self._constants.attributes_with(self._referred, self.saved()) if self._referred else []

    def objects(self) -> set[int]:
        return {*self.memo.copy(), *self._sets}

    def saved(self) -> set[int]:
        return self.objects() | self._arrays.owners()

    def persistent_id(self, value: Any) -> object:
        """The only hook that sees a set, a list, a dict or a float."""
        if stand_in := self.stand_ins.get(id(value)):
            return stand_in
        if (type(value) is set or type(value) is frozenset) and needs_layout(value):
            return self._sets.setdefault(id(value), Ordered(value))
        return self._nans.bits(value) if type(value) is float and nans.is_nan(value) else None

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
            return tables.with_groups(value, self._arrays.reduce(value, is_state=True))
        if type(value) is memoryview:
            return self._reduce_view(value)
        if type(value) is MappingProxyType and type(mapping := gc.get_referents(value)[0]) is dict:
            return MappingProxyType, (mapping,)
        if isinstance(value, DICT_VIEWS):
            # cloudpickle would part it from its dict.
            return operator.methodcaller(type(value).__name__.partition("_")[2]), (
                gc.get_referents(value)[0],
            )
        if tables.is_table(value):
            if not tables.can_share(value):
                self.copying_tables.append(value)
            return tables.reduce(value)
        if tables.is_info(value):
            return tables.reduce_info(value)
        if (repaired := repairs.reduce(value)) is not NotImplemented:
            return repaired
        if isinstance(value, CellType):
            # Closures that share a variable must go on sharing it.
            return _cell, (), _contents(value), None, None, _fill_cell
        if isinstance(value, FunctionType) and id(value.__code__) in self._names:
            parts = value.__code__, _Part(self._names[id(value.__globals__)]), value.__closure__
            attributes = {name: getattr(value, name) for name in FUNCTION_ATTRIBUTES}
            return _function, parts, attributes, None, None, _set_attributes
        return super().reducer_override(value)

    def _reduce_view(self, view: memoryview) -> tuple[Any, ...]:
        """cloudpickle would save it as `bytes`."""
        if view.readonly and isinstance(view.obj, bytes | mmap.mmap):
            # It can be hashed only if its object can.
            return _view_of_bytes, (view.tobytes(), view.format, view.shape)
        values = np.asarray(view)
        if self._cuts and view.c_contiguous and (buffer := owner_of(values)[1]) is not None:
            self._cut.setdefault(id(buffer), (buffer, []))[1].append(byte_bounds(values))
            values = values.copy()
            values.flags.writeable = not view.readonly
        return _memoryview, (values, view.format)


def _member(kind: type[enum.Enum], name: str) -> enum.Enum:
    if name not in kind.__members__:
        raise Gone(f"`{kind.__name__}.{name}`")
    return kind[name]


def _constant() -> None:
    """A `_Restorer` calls its own in place of this."""


def _shared_part() -> None:
    """The same."""


def _memory() -> None:
    """The same."""


def _memoryview(values: Any, code: Any) -> memoryview:
    """NumPy has names of its own for some formats."""
    view = memoryview(values)
    can_cast = len(code) == 1 and view.c_contiguous and view.nbytes
    return view.cast("B").cast(code, view.shape or ()) if view.format != code and can_cast else view


def _view_of_bytes(values: bytes, code: Any, shape: tuple[int, ...]) -> memoryview:
    return memoryview(values).cast(code, shape) if values else memoryview(values).cast(code)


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
    """It also reads the first format, in which the stage's classes and functions are there whole."""

    def __init__(
        self,
        file: io.BytesIO,
        code: Code,
        constants: Constants,
        earlier: Earlier,
        numbered: dict[Any, Any] | None = None,
    ) -> None:
        super().__init__(file)
        self._code, self._constants, self._numbered = code, constants, numbered or {}
        self._earlier, self._nans = earlier, nans.Nans()
        self._copies: dict[tuple[Place, int | None], object] = {}

    def persistent_load(self, built: Any) -> object:
        if type(built) is tuple:
            return self._nan(*built)
        return self._nans.nan(built) if type(built) is bytes else built

    def _nan(self, place: Place, index: int | None, count: int, pickled: bytes) -> object:
        """It is the one in that place. Only their order tells apart those that have none."""
        placed, packed = self._constants.nans, self._code.nans
        if place in placed:
            return placed[place]
        if not place and index is not None and count == len(packed):
            return packed[index]
        if (placed or packed) and not (place and place[0] in self._constants.names):
            raise Gone(f"the NaN of {place[0]}" if place else "a NaN of its script's")
        return self._copies.setdefault((place, index), pickle.loads(pickled))

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        if found is _Part:
            return self._part
        if found is Order:
            return self._code.sets.order
        if found is _constant:
            return self._constant
        if found is _shared_part or found is _memory:
            return self._numbered[found].__getitem__
        if module.startswith("numpy") and name == "_frombuffer":
            return functools.partial(owning, found)
        if module.startswith("cloudpickle") and name in CLASS_MAKERS:
            return functools.partial(self._class, found)
        if module.startswith("cloudpickle") and name == "_class_setstate":
            return lambda made, state: made if id(made) in self._code.names else found(made, state)
        return self._earlier.in_place_of(module, name, found)

    def _part(self, name: Name) -> object:
        if (part := self._code.find(name)) is None:
            raise Gone(f"`{name[1]}`")
        return part

    def _constant(self, kind: object, checksum: int, *place: str | int) -> object:
        if (found := self._constants.find(kind, place, checksum)) is None:
            raise Gone(f"{place[0]}{''.join(f'[{step!r}]' for step in place[1:])}")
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
