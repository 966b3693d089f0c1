"""Telling whether two packed stages are the same, without running either.

cloudpickle lists with each function those submodules that it names and that happen to be imported, such as `numpy.fft`.
So one stage has several texts, and the ids of its classes, which are made from those, differ with them.
Nor does the script's order of a set count, or print options and defaults that are sent only in case a package needs them,
or `repairs` that earlier releases left out.
"""

import base64
import collections
import hashlib
import io
import pickletools
import struct
import zlib
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import numpy as np

from . import repairs
from .ports import Out, layout_of
from .unpacking import CLASS_MAKERS

FILLING = {"APPEND", "APPENDS", "SETITEM", "SETITEMS", "ADDITEMS"}


class _Node(NamedTuple):
    """What one step of a pickle makes, and from what."""

    step: str
    value: object
    parts: list["_Node"]

    def called(self, package: str = "cloudpickle") -> object:
        """The name of the function of that package's that makes it, if one does."""
        if self.step != "REDUCE" or self.parts[0].step != "STACK_GLOBAL":
            return None
        module, name = (it.value for it in self.parts[0].parts[:2])
        return name if str(module).startswith(package) else None


def is_alike(old: str, new: str) -> bool:
    outline = _outline(old, True)
    return outline == _outline(new, True) or outline == _outline(new, False)


def _outline(code: str, with_repairs: bool) -> list[object]:
    """A stage's pickle may be followed by that of its settings."""
    file, outline = io.BytesIO(packed := zlib.decompress(base64.b64decode(code))), list[object]()
    while file.tell() < len(packed):
        root, identity = _parsed(file, with_repairs)
        if [key.value for key in root.parts[0].parts[::2]] not in (["printing"], ["defaults"]):
            outline += _walk(root, identity)
    return outline


def reorders_a_set(old: str, new: str) -> bool:
    """Whether a set of texts is filled in sorted order in one, and has a layout in the other, as a worker's hash seed packs it."""
    (filled, laid_out), (now_filled, now_laid_out) = _sets_of_texts(old), _sets_of_texts(new)
    return bool((filled - laid_out) & now_laid_out or (laid_out - filled) & now_filled)


def _sets_of_texts(code: str) -> tuple[set[object], set[object]]:
    """The items of those that are filled in sorted order, and of those that have a layout."""
    root, identity = _parsed(io.BytesIO(zlib.decompress(base64.b64decode(code))))
    filled, laid_out = set[object](), set[object]()

    def noted_parts(node: _Node) -> list[_Node]:
        if node.step != "REDUCE":
            return node.parts
        maker, arguments = node.parts[:2]
        # A method's name is an argument of `getattr`.
        words = (maker.parts[1] if maker.step == "REDUCE" else maker).parts
        match words and words[-1].value, arguments.parts:
            case ("frozenset", [items]) | ("update", [_, items]):
                found = filled
            case ("_frozen", [items, _]) | ("_fill", [_, _Node(parts=[items, _])]):
                found = laid_out
            case _:
                return node.parts
        found.add(frozenset(ascii(list(_walk(item, identity))) for item in items.parts))
        return node.parts

    collections.deque(_walk(root, identity, noted_parts), 0)
    return filled, laid_out


def layouts_in(code: str) -> dict[str, int]:
    """By output, for a stage of a release that stored none beside it. A name that has several in the pickle is left out."""
    found = collections.defaultdict(set)

    def note(name: str, port: _Node) -> None:
        if port.step == "NEWOBJ" and _global(port.parts[0]) == [Out.__module__, Out.__name__]:
            own = _items(port.parts[-1].parts[0])
            found[name].add(layout_of(_data(own["dtype"]), _data(own["shape"])))

    def noted_parts(node: _Node) -> list[_Node]:
        for name, value in _items(node).items():
            note(name, value)
            for at, item in enumerate(value.parts if "TUPLE" in value.step or "LIST" in value.step else []):
                note(f"{name}{at}", item)
        return node.parts

    collections.deque(_walk(*_parsed(io.BytesIO(zlib.decompress(base64.b64decode(code)))), noted_parts), 0)
    return {name: layouts.pop() for name, layouts in found.items() if len(layouts) == 1}


def _global(node: _Node) -> list[object] | None:
    return [it.value for it in node.parts] if node.step == "STACK_GLOBAL" else None


def _items(node: _Node) -> dict[str, _Node]:
    """Those that have texts for keys, if it is a dict."""
    pairs = zip(node.parts[::2], node.parts[1::2], strict=True) if node.step == "EMPTY_DICT" else []
    return {key.value: value for key, value in pairs if isinstance(key.value, str)}


def _data(node: _Node) -> Any:
    """Makes a dtype or a shape, and calls nothing else."""
    if node.step == "REDUCE" and _global(node.parts[0]) == ["numpy", "dtype"]:
        dtype = np.dtype(*_data(node.parts[1]))
        dtype.__setstate__(_data(node.parts[2].parts[0]))
        return dtype
    if _global(node) == ["numpy", "record"]:
        return np.record
    if node.step == "EMPTY_DICT":
        return {key: _data(value) for key, value in _items(node).items()}
    if "TUPLE" in node.step:
        return tuple(map(_data, node.parts))
    return {"NEWTRUE": True, "NEWFALSE": False}.get(node.step, node.value)


def digest_of_values(pickled: bytes) -> bytes:
    """Of all that could follow the order of a set. Code cannot."""
    digest = hashlib.sha256()
    for step in _walk(*_parsed(io.BytesIO(pickled)), _values_in):
        digest.update(ascii(step).encode())
    return digest.digest()[:8]


def _values_in(node: _Node) -> list[_Node]:
    if node.step == "REDUCE" and (maker := node.parts[0]).called() == "_builtin_type":
        return [] if maker.parts[1].parts[0].value == "CodeType" else node.parts
    return node.parts


def _persistent(stand_in: _Node) -> _Node:
    if isinstance(stand_in.value, bytes):
        return _Node("BINFLOAT", struct.unpack("d", stand_in.value)[0], [])
    return _Node("BINPERSID", None, [stand_in.parts[0] if stand_in.step == "TUPLE2" else stand_in])


def _parsed(file: io.BytesIO, with_repairs: bool = False) -> tuple[_Node, str | None]:
    """What it makes, and the beginning of its classes' ids."""
    stack: list[_Node] = []
    memo: list[_Node] = []
    dropped: list[_Node] = []
    marks, identity = [], None
    for step, value, _ in pickletools.genops(file):
        if step.name == "MARK":
            marks.append(len(stack))
        elif step.name == "MEMOIZE":
            memo.append(stack[-1])
        elif step.name.endswith("GET") and isinstance(value, int):
            stack.append(memo[value])
        elif step.name not in ("PROTO", "FRAME", "STOP"):
            taken = step.stack_before
            is_marked = pickletools.markobject in taken
            first = (
                marks.pop() - taken.index(pickletools.markobject) if is_marked else len(stack) - len(taken)
            )
            parts, stack[first:] = stack[first:], []
            if step.name in FILLING:
                parts[0].parts.extend(parts[1:])
                stack.append(parts[0])
            elif step.name == "BUILD":
                parts[0].parts.append(_Node(step.name, None, parts[1:]))
                stack.append(parts[0])
            elif step.name == "BINPERSID":
                stack.append(_persistent(*parts))
            elif step.stack_after:
                stack.append(node := _Node(step.name, value, parts))
                if node.called() in CLASS_MAKERS:
                    identity = str(parts[1].parts[-2].value).partition("-")[0]
            elif parts and (setter := parts[0].called(repairs.__name__)):
                made, (state, *repair) = parts[0].parts[1].parts[0], parts[0].parts[1].parts[1].parts
                made.parts.extend([_Node("BUILD", None, [state])] * (state.step != "NONE"))
                dropped += [made, *repair] * (with_repairs and setter == repairs.complete.__name__)
            else:
                # Such a call was made for its effect, as when a class is filled.
                dropped += parts
    return _Node("STOP", None, [*stack, *dropped]), identity


def _walk(
    root: _Node, identity: str | None, parts_of: Callable[[_Node], list[_Node]] = lambda node: node.parts
) -> Iterator[object]:
    waiting, numbers = [root], dict[int, int]()
    while waiting:
        node = waiting.pop()
        if isinstance(node.value, str):
            # Whether two equal texts are one object is chance.
            head, _, rest = node.value.partition("-")
            yield ("id", rest) if head == identity else node.value
        elif id(node) in numbers:
            yield numbers[id(node)]
        else:
            numbers[id(node)] = len(numbers)
            parts = list(_without_submodules(parts_of(node)))
            # A float's bits tell apart what its `==` does not.
            value = struct.pack("d", node.value) if isinstance(node.value, float) else node.value
            yield node.step, value, len(parts)
            waiting += parts


def _without_submodules(parts: list[_Node]) -> Iterator[_Node]:
    """Those of the user's own are there whole, and count."""
    for before, part in zip([None, *parts], parts, strict=False):
        if before and before.value == "_cloudpickle_submodules" and part.step == "EMPTY_LIST":
            part.parts[:] = [it for it in part.parts if it.called() != "subimport"]
        yield part
