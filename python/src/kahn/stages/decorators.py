"""Packing what `functools` makes of a function. Each is made again on the worker, with its cache empty."""

import functools
import sys
from collections.abc import Callable
from types import FunctionType
from typing import Any

Function = Callable[..., Any]

_DISPATCHING = getattr(functools.singledispatch(id), "__code__", None)


def reduce(value: Any, is_by_value: Callable[[object], bool]) -> tuple[Any, ...] | None:
    """How to pickle a decorated function, unless it is something else, or workers find it by its name."""
    if isinstance(value, functools.cached_property) and "lock" in vars(value):
        return _property, (type(value),), {name: it for name, it in vars(value).items() if name != "lock"}
    is_cached = isinstance(value, functools._lru_cache_wrapper)
    if not (is_cached or isinstance(value, FunctionType) and value.__code__ is _DISPATCHING):
        return None
    if not is_by_value(function := vars(value)["__wrapped__"]) and _has_its_name(value):
        return None
    if is_cached:
        return cached, (function, value.cache_parameters())
    return functools.singledispatch, (function,), dict(value.registry), None, None, _register


def cached(function: Function, parameters: dict[str, Any]) -> object:
    return functools.lru_cache(**parameters)(function)


# A job resumes only if its stage is packed as it was, which was with this name.
cached.__module__, cached.__qualname__ = "kahn.stages.shipping", "_cached"


def _has_its_name(value: Any) -> bool:
    found: object = sys.modules.get(value.__module__)
    for part in getattr(value, "__qualname__", "").split("."):
        found = getattr(found, part, None)
    return found is value


def _property(kind: type[Any]) -> object:
    made = object.__new__(kind)
    functools.cached_property.__init__(made, id)
    return made


def _register(function: Any, registry: dict[type, Function]) -> None:
    for kind, case in registry.items():
        function.register(kind, case)
