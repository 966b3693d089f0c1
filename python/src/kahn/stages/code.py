"""A stage's code, unpacked, with names by which a state can refer to its parts."""

import base64
import collections
import functools
import hashlib
import io
import pickle
import zlib
from collections.abc import Callable
from types import CodeType, FunctionType, ModuleType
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
        self.imports = unpacker.imports
        """The installed modules that it takes something from."""
        self.classes = unpacker.classes
        """By the id with which each was packed."""
        namesakes: dict[Name, dict[int, Any]] = collections.defaultdict(dict)
        namesakes["stage", "self"][0] = self.stage
        for made in unpacker.made:
            if isinstance(made, ModuleType):
                namesakes["module object", made.__name__][id(made)] = made
                continue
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
        self.imports: set[str] = set()
        self._modules: dict[tuple[object, object], ModuleType] = {}
        self._first_globals: dict[ModuleType, dict[str, Any]] = {}

    def persistent_load(self, built: object) -> object:
        return built

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        self.imports.add(module.partition(".")[0])
        makers: dict[str, Callable[..., object]] = dict.fromkeys(CLASS_MAKERS, self._class)
        makers |= {"_make_function": self._function, "dynamic_subimport": self._whole_module}
        if module.startswith("cloudpickle") and name in makers:
            return functools.partial(self._note, makers[name], found)
        return found

    def _note(self, make: Callable[..., object], *arguments: object) -> object:
        self.made.append(make(*arguments))
        return self.made[-1]

    def _class(self, make: Callable[..., type], *arguments: object) -> type:
        made = self.classes[arguments[-2]] = make(*arguments[:-2], None, arguments[-1])
        return made

    def _function(
        self, make: Callable[..., object], code: CodeType, names: dict[str, Any], *rest: object
    ) -> object:
        """cloudpickle would give a module and its functions two copies of their globals."""
        module = self._module(names)
        if "__file__" in names and self._first_globals.setdefault(module, names) is names:
            vars(module).update(names)
            names = vars(module)
        return make(code, names, *rest)

    def _whole_module(self, make: Callable[..., ModuleType], name: str, names: dict[str, Any]) -> ModuleType:
        copy = make(name, names)
        if "__file__" not in names:
            return copy
        module = self._module(names)
        vars(module).update(vars(copy))
        return module

    def _module(self, names: dict[str, Any]) -> ModuleType:
        key = names.get("__name__"), names.get("__file__")
        return self._modules.setdefault(key, ModuleType(str(key[0])))
