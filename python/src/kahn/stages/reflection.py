"""What a stage finds through `globals()`. A script's globals cannot all be sent, since they hold its files and clock
times. Those that it seems to look up are, and any other is there by name and fails the stage that uses it."""

import collections
import dis
import functools
import sys
import types
from collections.abc import Iterable, Iterator
from types import CodeType, FunctionType
from typing import Any, NoReturn

from ..errors import StageError

UNSENT = "__unsent__"

OPERATORS = "add sub mul matmul truediv floordiv mod divmod pow lshift rshift and or xor"
USES = """setattr call bool int float complex index str repr format hash len iter contains getitem setitem
eq ne lt le gt ge neg pos abs invert round fspath enter exit"""


def with_inner(code: CodeType) -> list[CodeType]:
    inner = [constant for constant in code.co_consts if isinstance(constant, CodeType)]
    return [code, *(it for constant in inner for it in with_inner(constant))]


def texts_of(stage: object) -> set[str]:
    """Those among its attributes, and in their lists and dicts."""
    values = [it for owner in [stage, *type(stage).__mro__] for it in vars(owner).values()]
    values += [item for it in values if isinstance(it, dict) for item in [*it, *it.values()]]
    values += [item for it in values if isinstance(it, list | tuple | set | frozenset) for item in it]
    return {it for it in values if isinstance(it, str)}


def reflected(function: FunctionType, stages_texts: set[str]) -> dict[str, object]:
    """For a function that calls `globals`: any that a text names, and code whose name begins with one of its own."""
    codes, names = with_inner(function.__code__), function.__globals__
    loaded = {it.argval for code in codes for it in dis.get_instructions(code) if it.opname == "LOAD_GLOBAL"}
    if "globals" not in loaded - names.keys():
        return {}
    texts = tuple(it for code in codes for it in code.co_consts if isinstance(it, str) and it.isidentifier())
    sent = {
        name: value
        for name, value in names.items()
        if name in texts
        or name in stages_texts
        or isinstance(value, FunctionType | type)
        and name.startswith(texts)
    }
    return sent | {
        UNSENT: {name: _lineage(names[name]) for name in sorted(names) if not _is_interpreters(name)}
    }


def _is_interpreters(name: str) -> bool:
    """Python's own, or a notebook's record of its cells, which differs from one run to the next."""
    return name.startswith("__") or name.startswith("_") and name.strip("_i0123456789") == ""


def _lineage(value: object) -> str:
    """The names of its class and of that one's bases."""
    return " ".join(map(_name_of, type(value).__mro__))


def _name_of(kind: type) -> str:
    return f"{kind.__module__}:{kind.__qualname__}"


def mark_unsent(names: dict[str, Any], classes: Iterable[type]) -> None:
    """`classes` are the stage's own."""
    unsent = names.get(UNSENT, {})
    known = {
        _name_of(kind): kind
        for kind in [*vars(types).values(), *classes]
        if unsent and isinstance(kind, type)
    }
    for name, lineage in unsent.items():
        names.setdefault(name, None if lineage == _lineage(None) else Unsent(name, lineage, known))


class Unsent:
    def __init__(self, *facts: object) -> None:
        object.__setattr__(self, "facts", facts)

    def __getattribute__(self, attribute: str) -> object:
        """It answers `isinstance`, with the nearest of its classes that the stage could name."""
        if attribute != "__class__":
            _fail(self)
        return next(filter(None, _classes_of(self)), object)


def _classes_of(unsent: Unsent) -> Iterator[type | None]:
    """Its class and that one's bases, each if the stage could name it."""
    _, lineage, known = object.__getattribute__(unsent, "facts")
    for name in lineage.split():
        module, _, title = name.partition(":")
        kind = known.get(name) or getattr(sys.modules.get(module), title, None)
        yield kind if isinstance(kind, type) else None


def answer_type(functions: list[FunctionType]) -> None:
    """An object has no say in what Python's `type` makes of it. So a file with stand-ins gets another, if all that it does with that
    name is call it."""
    are_calls: dict[int, list[bool]] = collections.defaultdict(list)
    functions = [it for it in functions if UNSENT in it.__globals__]
    for function in functions:
        steps = (step for code in with_inner(function.__code__) for step in dis.get_instructions(code))
        loads = (it for it in steps if it.opname in ("LOAD_GLOBAL", "LOAD_NAME") and it.argval == "type")
        are_calls[id(function.__globals__)] += ["NULL" in it.argrepr for it in loads]
    for function in functions:
        if (uses := are_calls[id(function.__globals__)]) and all(uses):
            # A search of the globals for functions must not find it.
            function.__globals__.setdefault("type", functools.partial(_type_of))


def _type_of(*arguments: Any, **keywords: Any) -> type:
    kind: type = type(*arguments, **keywords)
    return (kind is Unsent and next(_classes_of(arguments[0]))) or kind


def _fail(unsent: Unsent, *_arguments: object, **_keywords: object) -> NoReturn:
    name, *_ = object.__getattribute__(unsent, "facts")
    raise StageError(
        f"the global `{name}` was found through `globals()`, but is not sent to workers; "
        "put what the stage looks up in a dict, and use that"
    )


for _use in [*USES.split(), *(side + it for it in OPERATORS.split() for side in ["", "r"])]:
    setattr(Unsent, f"__{_use}__", _fail)
