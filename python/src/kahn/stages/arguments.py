"""The arguments of a batch's firings. They are made by iterators, each only when its firing comes, with no step in Python."""

import itertools
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from .arrays import Array
from .batch import Offered
from .ports import In

ShapeOf = Callable[[int], tuple[int, ...]]
"""Gives the shape of an input's token of so many bytes."""


def views_of(offered: Offered, port: In, shape_of: ShapeOf, memory: Any) -> Iterator[Array]:
    (starts, lengths, _), dtype = offered, port.dtype
    if len(lengths) < 2 or lengths[1:] != lengths[:-1]:
        return map(
            np.ndarray, map(shape_of, lengths), itertools.repeat(dtype), itertools.repeat(memory), starts
        )

    # The rows of one array take a quarter of the time.
    def rows(shape: tuple[int, ...]) -> Iterator[Array]:
        strides = (starts[1] - starts[0], *np.ndarray(shape, dtype, memory, starts[0]).strides)
        whole: Array = np.ndarray((len(lengths), *shape), dtype, memory, starts[0], strides)
        return iter(whole) if shape else (whole[row, ...] for row in range(len(lengths)))

    return itertools.chain.from_iterable(map(rows, map(shape_of, lengths[:1])))


def arranged(
    places: list[int | range], inputs: list[In], counts: tuple[int, ...], tokens: list[Iterator[Array]]
) -> Iterator[tuple[Any, ...]]:
    """For firings that take so many of each input's tokens. An argument's place is an input's number, or those of a list of them."""
    each = [
        _lists([own] * count) if port.tokens > 1 else own if count else itertools.repeat(None)
        for port, count, own in zip(inputs, counts, tokens, strict=True)
    ]
    columns = [each[it] if isinstance(it, int) else _lists(each[it.start : it.stop]) for it in places]
    return zip(*columns, strict=False) if columns else itertools.repeat(())


def _lists(columns: list[Any]) -> Iterator[list[Any]]:
    return map(list, zip(*columns, strict=False)) if columns else iter(list, None)
