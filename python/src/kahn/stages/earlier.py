"""A state of the first format has the stage's functions whole, with copies of their globals. They become the code's own,
or a mend would never reach them."""

import collections
import functools
import gc
import importlib.util
import sys
import weakref
from collections.abc import Callable
from types import CodeType, FunctionType, MethodType
from typing import Any

from .code import Code, digest_of
from .reflection import with_inner


class Earlier:
    """For one restore. A later format may have inherited such functions, but has those that `exec` has made too. So
    a function that has changed is found `by_name` only in the state of an earlier release, under other code."""

    def __init__(self, code: Code, by_name: bool) -> None:
        self._code, self._by_name, self._has_stage = code, by_name, False
        self._unmatched: list[weakref.ref[FunctionType]] = []

    def in_place_of(self, module: str, name: str, found: Any) -> Any:
        """What to call for something that the pickle names."""
        # Only a whole copy of the stage leads there, through its ports.
        self._has_stage |= (module, name) == ("kahn.stages.instance", "Instance")
        own: dict[str, Callable[..., object]] = {
            "_make_function": self._function,
            "_function_setstate": self._fill,
            "_builtin_type": self._type,
        }
        return (
            functools.partial(own[name], found) if module.startswith("cloudpickle") and name in own else found
        )

    def unmatched(self) -> str | None:
        """A function of the user's in the state that was not found in the code. Those of the old classes are garbage."""
        if self._unmatched:
            gc.collect()
        return next((it.__qualname__ for reference in self._unmatched if (it := reference())), None)

    @functools.cached_property
    def _written(self) -> dict[tuple[object, ...], dict[bytes, tuple[CodeType, dict[str, Any]]]]:
        """The code in the user's files and cells, with its globals, by name and then by what it does."""
        found: dict[tuple[object, ...], Any] = collections.defaultdict(dict)
        cells = getattr(self._code.stage.fire, "__globals__", None)
        for function in self._code.functions:
            if function.__code__.co_filename != "<cell>" or function.__globals__ is cells:
                for code in filter(_is_written, with_inner(function.__code__)):
                    found[_name(code, function.__globals__)][digest_of(code)] = code, function.__globals__
        return found

    def _function(
        self, make: Callable[..., FunctionType], code: CodeType, names: dict[str, Any], *rest: object
    ) -> object:
        found = self._written.get(_name(code, names), {}) if _is_written(code) else {}
        own = found.get(digest_of(code))
        if self._by_name and len(found) == 1 and code.co_name != "<lambda>":
            (own,) = found.values()
        if own:
            named = self._code.find(("function", code.co_qualname, names.get("__name__")))
            return named if getattr(named, "__code__", None) is own[0] else make(*own, *rest)
        made = make(code, names, *rest)
        if found or _is_written(code) and _is_users(names):
            self._unmatched.append(weakref.ref(made))
        return made

    def _fill(self, fill: Callable[..., None], function: FunctionType, state: tuple[Any, Any]) -> None:
        if id(function) not in self._code.names:
            attributes, slots = state
            is_own = id(function.__globals__) in self._code.names
            fill(function, (attributes, slots | {"__globals__": {}} if is_own else slots))

    def _type(self, find: Callable[[str], type], name: str) -> object:
        return self._method if (kind := find(name)) is MethodType else kind

    def _method(self, function: Callable[..., object], owner: object) -> MethodType:
        is_stage = self._has_stage and type(owner) is type(self._code.stage)
        return MethodType(function, self._code.stage if is_stage else owner)


def _name(code: CodeType, names: dict[str, Any]) -> tuple[object, ...]:
    return code.co_qualname, names.get("__name__"), code.co_freevars


def _is_users(names: dict[str, Any]) -> bool:
    """Whether these are the globals of a script or of a module beside it, which workers don't have."""
    top = str(names.get("__name__") or "builtins").partition(".")[0]
    return top == "__main__" or top not in sys.modules and importlib.util.find_spec(top) is None


def _is_written(code: CodeType) -> bool:
    """And not made by `eval`, or for a dataclass."""
    is_evaluated = code.co_name == "<lambda>" and code.co_firstlineno == 1
    return not (is_evaluated or code.co_qualname.startswith("__create_fn__"))
