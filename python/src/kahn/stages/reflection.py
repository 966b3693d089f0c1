"""What a stage finds through `globals()`. A script's globals cannot all be sent, since they hold its files and clock
times. Those that it seems to look up are, and any other is there by name and fails the stage that uses it."""

import dis
from types import CodeType, FunctionType
from typing import Any, NoReturn

from ..errors import StageError

UNSENT = "__unsent__"

OPERATORS = "add sub mul matmul truediv floordiv mod divmod pow lshift rshift and or xor"
USES = """getattribute setattr call bool int float complex index str repr format hash len iter contains getitem setitem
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
    return sent | {UNSENT: sorted(name for name in names if not _is_interpreters(name))}


def _is_interpreters(name: str) -> bool:
    """Python's own, or a notebook's record of its cells, which differs from one run to the next."""
    return name.startswith("__") or name.startswith("_") and name.strip("_i0123456789") == ""


def mark_unsent(names: dict[str, Any]) -> None:
    for name in names.get(UNSENT, []):
        names.setdefault(name, Unsent(name))


class Unsent:
    def __init__(self, name: str) -> None:
        object.__setattr__(self, "name", name)


def _fail(unsent: Unsent, *_: object, **__: object) -> NoReturn:
    name = object.__getattribute__(unsent, "name")
    raise StageError(
        f"the global `{name}` was found through `globals()`, but is not sent to workers; "
        "put what the stage looks up in a dict, and use that"
    )


for _use in [*USES.split(), *(side + it for it in OPERATORS.split() for side in ["", "r"])]:
    setattr(Unsent, f"__{_use}__", _fail)
