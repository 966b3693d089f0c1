"""Putting back what a package's own pickle leaves out. A repair is an addition to that pickle, so `likeness` can
still tell that a stage is the one that an earlier release packed without it."""

import sys
import weakref
from collections.abc import Callable
from typing import Any

import numpy as np

from . import tables, wcs

Reduced = tuple[Any, ...]
Repair = tuple[Callable[[Any, Any], None], object]
"""A function that is called with the unpickled object, and its second argument."""


def reduce(value: Any) -> Any:
    """For a stage and a state alike. These repairs follow what the program has happened to look at, so they never
    make another stage."""
    if wcs.is_wcs(value):
        return _with(refine, wcs.own_pickle(value), (wcs.fill, wcs.exact(value)))
    if _is_a(value, "astropy.time", "TimeBase") and len(views := vars(value).get("_id_cache", ())) > 1:
        return _with(refine, value.__reduce_ex__(5), (_join_views, views))
    if type(value) is weakref.WeakValueDictionary and _lists_times(value):
        return weakref.WeakValueDictionary, ()
    if _is_a(value, "pandas.core.generic", "NDFrame") and any(lent := _lent_blocks(value)):
        return _with(refine, value.__reduce_ex__(5), (_copy_on_write, lent))
    if _is_a(value, "pandas._libs.internals", "BlockValuesRefs"):
        return _sharers, (type(value), sum(it() is not None for it in value.referenced_blocks))
    return NotImplemented


def reduce_sent(value: Any) -> Any:
    """For a stage's tables and masked arrays. A state has pickles of its own for those."""
    repair = tables.repair_of(value)
    if not repair and type(value) is np.ma.MaskedArray and np.ma.getmask(value) is np.ma.nomask:
        repair = _unmask, None
    return _with(complete, value.__reduce_ex__(5), repair) if repair else NotImplemented


def _with(setter: Callable[..., None], reduced: Any, repair: Repair) -> Any:
    make, arguments, state, items, entries, own_setter = [*reduced, *[None] * 4][:6]
    return reduced if own_setter else (make, arguments, (state, *repair), items, entries, setter)


def refine(value: Any, parts: tuple[Any, Callable[[Any, Any], None], object]) -> None:
    state, repair, details = parts
    if state is not None:
        getattr(value, "__setstate__", vars(value).update)(state)
    repair(value, details)


def complete(value: Any, parts: tuple[Any, Callable[[Any, Any], None], object]) -> None:
    """The same, for a repair that tells two stages apart if both have one."""
    refine(value, parts)


def _is_a(value: object, module: str, name: str) -> bool:
    return issubclass(type(value), getattr(sys.modules.get(module), name, ()))


def _lists_times(views: Any) -> bool:
    """Through it, a write to a `Time` clears the cached conversions of all that share its memory."""
    return any(
        _is_a(it, "astropy.time", "TimeBase") and vars(it).get("_id_cache") is views for it in views.values()
    )


def _join_views(time: Any, views: object) -> None:
    time._id_cache = views


def _lent_blocks(frame: Any) -> list[object]:
    """For each that shares its memory with other objects of pandas' until one is written, their common list."""
    return [it.refs if hasattr(it, "refs") and it.refs.has_reference() else None for it in _blocks(frame)]


def _blocks(frame: Any) -> Any:
    return getattr(vars(frame).get("_mgr"), "blocks", ())


def _sharers(kind: Any, count: int) -> object:
    """Each is a stand-in that never goes away, until a block of the pickle takes its place."""
    refs = kind()
    refs.referenced_blocks = [weakref.ref(sys)] * count
    return refs


def _copy_on_write(frame: Any, lent: list[Any]) -> None:
    for block, refs in zip(_blocks(frame), lent, strict=False):
        if refs is not None and block.refs is not refs:
            if refs.referenced_blocks and refs.referenced_blocks[0]() is sys:
                del refs.referenced_blocks[0]
            block.refs = refs
            refs.add_reference(block)


def _unmask(array: Any, _: None) -> None:
    """With a mask, even an empty one, NumPy averages in another way."""
    array._mask = np.ma.nomask
