"""A stage's code, unpacked, with names by which a state can refer to its parts."""

import base64
import collections
import hashlib
import io
import pickle
import zlib
from collections.abc import Callable
from types import CodeType, FunctionType
from typing import Any

from .stage import Stage

Name = tuple[object, ...]
"""What sort of part it is and what it is called, and then which of how many that are called so."""

CLASS_MAKERS = {"_make_skeleton_class", "_make_skeleton_enum"}
"""cloudpickle's. The last argument but one is an id under which it shares the class within an interpreter."""


class Code:
    """Each has classes and globals of its own."""

    def __init__(self, text: str) -> None:
        self.identity = hashlib.sha256(text.encode()).digest()[:8]
        unpacker = _Unpacker(io.BytesIO(zlib.decompress(base64.b64decode(text))))
        self.stage: Stage = unpacker.load()
        self.classes = unpacker.classes
        """By the id with which each was packed."""
        namesakes: dict[Name, dict[int, Any]] = collections.defaultdict(dict)
        namesakes["stage", "self"][0] = self.stage
        for made in unpacker.made:
            if not isinstance(made, FunctionType):
                namesakes["class", made.__qualname__, made.__module__][id(made)] = made
                continue
            module = made.__globals__.get("__name__")
            namesakes["function", made.__qualname__, module][id(made)] = made
            namesakes["module", module][id(made.__globals__)] = made.__globals__
            for code in _with_inner(made.__code__):
                namesakes["code", code.co_qualname, module, code.co_freevars][id(code)] = code
        self.parts: dict[Name, Any] = {
            (*name, index, len(parts)): part
            for name, parts in namesakes.items()
            for index, part in enumerate(parts.values())
        }
        self.names = {id(part): name for name, part in self.parts.items()}
        """By the part's `id`."""

    def add(self, name: Name, part: object) -> None:
        self.parts[name], self.names[id(part)] = part, name


def _with_inner(code: CodeType) -> list[CodeType]:
    inner = [constant for constant in code.co_consts if isinstance(constant, CodeType)]
    return [code, *(it for constant in inner for it in _with_inner(constant))]


class _Unpacker(pickle.Unpickler):
    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file)
        self.made: list[Any] = []
        self.classes: dict[object, type] = {}

    def persistent_load(self, built: object) -> object:
        return built

    def find_class(self, module: str, name: str) -> Any:
        found: Callable[..., Any] = super().find_class(module, name)
        if not (module.startswith("cloudpickle") and name in {*CLASS_MAKERS, "_make_function"}):
            return found

        def make(*arguments: object) -> object:
            if name not in CLASS_MAKERS:
                made = found(*arguments)
            else:
                made = self.classes[arguments[-2]] = found(*arguments[:-2], None, arguments[-1])
            self.made.append(made)
            return made

        return make
