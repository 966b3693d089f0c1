"""A stage's code, unpacked, with names by which a state can refer to its parts."""

import base64
import collections
import hashlib
import zlib
from collections.abc import Hashable, Iterable, Iterator
from types import CodeType, FunctionType, ModuleType
from typing import Any

from .reflection import answer_type, mark_unsent, with_inner
from .script_sets import ScriptSets, quietly_sorted
from .sets import is_hashed_alike
from .unpacking import unpack

Name = tuple[Any, ...]
"""What sort of part it is and what it is called, and then whatever tells it from others of that name."""


class Code:
    """Each has classes and globals of its own."""

    def __init__(self, text: str) -> None:
        self.identity = hashlib.sha256(text.encode()).digest()[:8]
        unpacker = unpack(zlib.decompress(base64.b64decode(text)))
        self.stage, self.settings = unpacker.stage, unpacker.settings
        self.imports = unpacker.imports
        """The installed modules that it takes something from."""
        self.classes = unpacker.classes
        """By the id with which each was packed."""
        self.functions = [made for made in unpacker.made if isinstance(made, FunctionType)]
        self.nans, scripted = unpacker.nans.made(), list(unpacker.sets.values())
        literals = {
            id(it) for made in self.functions for code in with_inner(made.__code__) for it in code.co_consts
        }
        plain = [
            it
            for key, it in unpacker.plain_sets.items()
            if key not in literals and len(it) > 1 and not is_hashed_alike(it, has_random_seed=True)
        ]
        self.sets = ScriptSets(scripted, plain)
        for function in self.functions:
            mark_unsent(function.__globals__, self.classes.values())
            # Numba knows only Python's own.
            if scripted and "numba" not in self.imports:
                function.__globals__.setdefault("sorted", quietly_sorted)
        if "numba" not in self.imports:
            answer_type(self.functions)
        self._parts: dict[Name, Any] = {}
        # No `id` among the names may pass to another object.
        self._kept: list[object] = []
        self.names: dict[int, Name] = {}
        """By the part's `id`."""
        self.add(("stage", "self"), self.stage)
        namesakes: dict[Name, dict[int, Any]] = collections.defaultdict(dict)
        for made in unpacker.made:
            for name, part in _parts_of(made):
                namesakes[name][id(part)] = part
        for name, parts in namesakes.items():
            self._add_namesakes(name, list(parts.values()))

    def add(self, name: Name, part: object) -> None:
        self._parts[name], self.names[id(part)] = part, name
        self._kept.append(part)

    def parts(self) -> Iterable[tuple[Name, Any]]:
        return self._parts.items()

    def _add_namesakes(self, name: Name, parts: list[Any]) -> None:
        if name[0] == "code":
            digests = list(map(digest_of, parts))
            for digest, part in zip(digests, parts, strict=True):
                self.add((*name, digest, tuple(sorted(digests))), part)
        elif name[0] == "function":
            # Any other is saved with its own data, and only its code is named.
            if len(parts) == 1 and _has_no_data(parts[0]):
                self.add(name, parts[0])
        elif len(parts) == 1:
            self.add(name, parts[0])
        else:
            # Only their order tells them apart, which other code need not keep.
            for index, part in enumerate(parts):
                self.add((*name, index, self.identity), part)

    def find(self, name: Name) -> object:
        """Lambdas share a name. One is the one that is unchanged, or else the only one that has changed."""
        if name in self._parts or name[0] != "code":
            return self._parts.get(name)
        *called, digest, earlier = name
        now = {it[-2]: (it[-1], part) for it, part in self._parts.items() if it[:-2] == tuple(called)}
        before, after = map(collections.Counter, [earlier, next(iter(now.values()), [()])[0]])
        if digest in now:
            # If one of two that were alike has changed, nothing tells which.
            return None if digest in before - after and after - before else now[digest][1]
        new = list(after - before)
        return now[new[0]][1] if len(new) == len(before - after) == 1 else None


def _parts_of(made: Any) -> Iterator[tuple[Name, object]]:
    if isinstance(made, ModuleType):
        yield ("module object", made.__name__), made
    elif isinstance(made, FunctionType):
        module = made.__globals__.get("__name__")
        yield ("function", made.__qualname__, module), made
        yield ("module", module), made.__globals__
        for code in with_inner(made.__code__):
            yield ("code", code.co_qualname, module, code.co_freevars), code
    else:
        yield ("class", made.__qualname__, made.__module__), made


def digest_of(code: CodeType) -> bytes:
    """Of what it does, and not of where it stands."""

    def text(constant: object) -> object:
        if isinstance(constant, CodeType):
            return digest_of(constant)
        return sorted(map(repr, constant)) if isinstance(constant, frozenset) else constant

    what = code.co_code, code.co_names, code.co_varnames, list(map(text, code.co_consts))
    return hashlib.sha256(repr(what).encode()).digest()[:6]


def _has_no_data(function: FunctionType) -> bool:
    defaults = [*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()]
    has_cells = set(function.__code__.co_freevars) - {"__class__"}
    return not (has_cells or vars(function)) and all(isinstance(it, Hashable) for it in defaults)
