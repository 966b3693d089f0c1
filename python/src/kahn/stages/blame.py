"""Naming the place in a stage of a value that cannot be pickled."""

import collections
import contextlib
from collections.abc import Container, Iterator
from types import FunctionType
from typing import Any

from .reflection import with_inner


def place_of(culprit: object, stage: object, pickled: Container[int]) -> str | None:
    """The shortest way to it through the objects that the pickler has met, which are given by their `id`s."""
    waiting, seen = collections.deque([("self", stage)]), {id(stage)}
    while waiting:
        for name, part in _parts(*waiting.popleft()):
            if part is culprit:
                return name
            # A pickler notes a tuple only once it is whole.
            if id(part) not in seen and (id(part) in pickled or isinstance(part, tuple)):
                seen.add(id(part))
                waiting.append((name, part))
    return None


def _parts(name: str, value: Any) -> Iterator[tuple[str, object]]:
    if isinstance(value, FunctionType):
        words = (word for code in with_inner(value.__code__) for word in code.co_names)
        yield from ((word, value.__globals__[word]) for word in words if word in value.__globals__)
        for word, cell in zip(value.__code__.co_freevars, value.__closure__ or (), strict=True):
            with contextlib.suppress(ValueError):
                yield word, cell.cell_contents
    elif isinstance(value, dict | list | tuple):
        items = value.items() if isinstance(value, dict) else enumerate(value)
        yield from ((f"{name}[{key!r}]", item) for key, item in items)
    yield from ((f"{name}.{key}", item) for key, item in getattr(value, "__dict__", {}).items())
    yield from ((kind.__name__, kind) for kind in (value if isinstance(value, type) else type(value)).__mro__)
