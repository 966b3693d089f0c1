"""Putting back what pickling leaves out of a stage's classes, functions and globals.

A job resumes only if its stage is packed as it was, so each repair is made only for a stage that needs it.
"""

import abc
import collections
import collections.abc
import dis
import enum
import numbers
import pickle
from types import CellType, FunctionType
from typing import Any

import numpy as np

from .ports import In, Out
from .reflection import with_inner
from .unpacking import REGISTRIES

Reduced = tuple[Any, ...]

STANDARD_ABCS = [getattr(module, name) for module in (numbers, collections.abc) for name in module.__all__]


class Needs:
    """What a first packing finds, for the second."""

    def __init__(self) -> None:
        self.words: set[str] = set()
        """The globals and attributes that the code names."""
        self._has_mixins = False
        # By the `id` of a variable that a function sets with `nonlocal`: what stands for it in the pickle.
        self._cells: dict[int, CellType] = {}

    def note_function(self, function: FunctionType) -> None:
        steps = (it for code in with_inner(function.__code__) for it in dis.get_instructions(code))
        changed = {step.argval for step in steps if step.opname in ("STORE_DEREF", "DELETE_DEREF")}
        variables = zip(function.__code__.co_freevars, function.__closure__ or (), strict=True)
        self._cells |= {id(cell): CellType() for name, cell in variables if name in changed}

    def note_class(self, kind: type) -> None:
        self._has_mixins |= len(kind.__bases__) > 1

    def mend_function(self, function: FunctionType, reduced: Reduced) -> Reduced:
        """cloudpickle gives each function variables of its own."""
        make, (*arguments, cells), *rest = reduced
        if not self._cells.keys() & map(id, closure := function.__closure__ or ()):
            return reduced
        shared = tuple(self._cells.get(id(cell), own) for cell, own in zip(closure, cells, strict=True))
        return make, (*arguments, shared), *rest

    def mend_class(self, kind: type, reduced: Reduced) -> Reduced:
        if len(reduced) < 3:
            return reduced
        make, arguments, (attributes, slots), *rest = reduced
        is_listed = bool(self.words & {"vars", "__dict__"})
        if is_listed or self._has_mixins:
            attributes |= _repeated(kind)
        attributes = (_as_declared if is_listed else _ports_as_declared)(attributes, kind)
        if registries := [it for it in STANDARD_ABCS if any(ref() is kind for ref in _registered(it))]:
            attributes[REGISTRIES] = registries
        if issubclass(kind, enum.Enum) and len(kind.__members__) > len(kind):
            # cloudpickle takes only those that iteration gives, which aliases are not.
            members = {name: member.value for name, member in kind.__members__.items()}
            arguments = (*arguments[:3], members, *arguments[4:])
            attributes = {name: it for name, it in attributes.items() if name not in members}
        return make, arguments, (attributes, slots), *rest


def _registered(base: type) -> Any:
    """Weak references to the classes that have been registered with it."""
    return abc._get_dump(base)[0]  # type: ignore[attr-defined]


def _repeated(kind: type) -> dict[str, object]:
    """cloudpickle leaves out those attributes that a base has too."""
    return {
        name: value
        for name, value in vars(kind).items()
        if not (name.startswith("_") and name.endswith("_"))
        and any(vars(base).get(name, kind) is value for base in kind.__bases__)
    }


def _as_declared(attributes: dict[str, Any], owner: type) -> dict[str, Any]:
    places = {name: place for place, name in enumerate(vars(owner))}
    return dict(sorted(attributes.items(), key=lambda it: places[it[0]]))


def _ports_as_declared(attributes: dict[str, Any], owner: type) -> dict[str, Any]:
    """cloudpickle sorts a class's attributes by name, but ports are numbered in their order."""

    def side(name: str) -> type[In | Out] | None:
        value = attributes.get(name)
        first = value[0] if isinstance(value, list | tuple) and value else value
        return next((side for side in (In, Out) if isinstance(first, side)), None)

    own = {name: name for name in attributes}
    declared = {it: iter([own[name] for name in vars(owner) if side(name) is it]) for it in (In, Out)}
    names = [next(declared[it]) if (it := side(name)) else name for name in attributes]
    return {name: attributes[name] for name in names}


def with_attributes(value: Any) -> Any:
    """The pickles of NumPy's arrays and of a `defaultdict` lack the attributes of a subclass's object."""
    kind, attributes = type(value), getattr(value, "__dict__", None)
    owner = next(base for base in kind.__mro__ if vars(base).keys() & {"__reduce__", "__reduce_ex__"})
    is_usual = owner in (np.ndarray, collections.defaultdict)
    if not (attributes and is_usual) or kind.__module__.startswith("numpy"):
        return NotImplemented
    make, arguments, state, *items = value.__reduce_ex__(pickle.DEFAULT_PROTOCOL)
    return make, arguments, (state, attributes), *(items or (None, None)), _set_state


def _set_state(value: Any, parts: tuple[object, dict[str, object]]) -> None:
    state, attributes = parts
    if state is not None:
        value.__setstate__(state)
    vars(value).update(attributes)


def is_unseeded(value: object) -> bool:
    """NumPy's global generator, which SciPy's distributions hold, is another in each run unless it has been seeded."""
    if value is not np.random.mtrand._rand:
        return False
    return np.random.mtrand.get_bit_generator().seed_seq is not None
