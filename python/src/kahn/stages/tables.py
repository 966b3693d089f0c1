"""Pickling astropy's tables so that they go on sharing memory with their slices. Their own way copies each column."""

import mmap
import sys
from collections.abc import Callable
from typing import Any

import numpy as np

# The public attributes that every table has, and its class does not.
ASTROPYS_OWN = {"columns", "formatter", "primary_key"}


def is_table(value: object) -> bool:
    """One of a subclass that says itself how it is pickled is not."""
    table = getattr(sys.modules.get("astropy.table"), "Table", None)
    hooks = ["__getstate__", "__setstate__", "__reduce__", "__reduce_ex__"]
    return (
        table is not None
        and issubclass(type(value), table)
        and all(getattr(type(value), hook) is getattr(table, hook) for hook in hooks)
    )


def can_share(table: Any) -> bool:
    """A subclass may take other arguments."""
    return is_table(table) and type(table).__init__ is sys.modules["astropy.table"].Table.__init__


def is_info(value: Any) -> bool:
    """Whether it is the `info` of a `Time` or the like. That of a column which its table would copy fails the save."""
    kind = getattr(sys.modules.get("astropy.utils.data_info"), "DataInfo", ())
    if not (issubclass(type(value), kind) and hasattr(value, "_attrs")):
        return False
    link = value._attrs.get("parent_table")
    return link is None or link() is None or can_share(link())


def reduce_info(info: Any) -> tuple[Any, ...]:
    """Its table makes the weak link again."""
    return type(info), (True,), {name: it for name, it in info._attrs.items() if name != "parent_table"}


def reduce(table: Any) -> tuple[Any, ...]:
    *making, parts, _, _, fill = reduced = _reduce_columns(table)
    if not any(extras := _extras(table)):
        return reduced
    return *making, (fill, parts, *extras), None, None, _fill_whole


def _extras(table: Any) -> tuple[bool, object, dict[str, object]]:
    names = vars(table).keys() - ASTROPYS_OWN - set(dir(type(table)))
    own = {name: it for name, it in vars(table).items() if name in names and name[0] != "_"}
    return table.masked, _grouping(table), own


def repair_of(value: Any) -> tuple[Callable[[Any, Any], None], object] | None:
    """What astropy's own pickle of a table or a column leaves out, and the function that puts it back."""
    if not is_table(value):
        return (_set_groups, grouping) if (grouping := _columns_grouping(value)) else None
    hard = [name for name, it in value.columns.items() if getattr(it, "hardmask", False)]
    is_masked, groups, own = _extras(value)
    data = {name: it for name, it in own.items() if _is_data(it)}
    details = value.primary_key, hard, is_masked, groups, data
    return (_repair, details) if any(details) else None


def _is_data(value: Any, holders: tuple[int, ...] = ()) -> bool:
    """Anything else may not be fit to send, or make another stage of one that an earlier release packed without it."""
    if type(value) in (list, tuple, dict):
        items = [*value, *value.values()] if type(value) is dict else value
        return id(value) not in holders and all(_is_data(it, (*holders, id(value))) for it in items)
    if type(value) is np.ndarray or isinstance(value, np.generic):
        return not value.dtype.hasobject
    return value is None or type(value) in (bool, int, float, complex, str, bytes)


def _repair(table: Any, details: tuple[Any, ...]) -> None:
    table.primary_key, hard, *extras = details
    for name in hard:
        table[name].harden_mask()
    _set_extras(table, *extras)


def with_groups(array: Any, reduced: Any) -> Any:
    """Adds a column's groups to the way in which it is pickled."""
    if not (grouping := _columns_grouping(array)):
        return reduced
    reduced = array.__reduce_ex__(5) if reduced is NotImplemented else reduced
    make, arguments, parts, _, _, fill = [*reduced, *[None] * 4][:6]
    return make, arguments, (fill or type(array).__setstate__, parts, grouping), None, None, _fill_column


def _columns_grouping(value: Any) -> tuple[object, object] | None:
    """Those of its table are its own."""
    if not _is_column(value):
        return None
    return _grouping(value if value.parent_table is None else value.parent_table)


def _grouping(value: object) -> tuple[object, object] | None:
    groups = vars(value).get("_groups")
    # A single group has only its key.
    parts = (None, None) if groups is None else (groups._indices, groups._keys)
    return None if all(it is None for it in parts) else parts


def _reduce_columns(table: Any) -> tuple[Any, ...]:
    if not can_share(table):
        return (
            object.__new__,
            (type(table),),
            (table.__getstate__(), table.primary_key),
            None,
            None,
            _fill_copy,
        )
    parts = dict(table.columns), table.meta, table.primary_key
    return object.__new__, (type(table),), parts, None, None, _fill_own


def _is_column(value: object) -> bool:
    return isinstance(value, getattr(sys.modules.get("astropy.table.column"), "BaseColumn", ()))


def own_attributes(view: Any, may_be_parted: bool = False) -> dict[str, object]:
    """Those of an array. A column's weak links are made again, unless its table would copy it: then they fail the save."""
    attributes = dict(getattr(view, "__dict__", {}))
    if not _is_column(view):
        attributes = _unlinked(attributes)
    elif may_be_parted or view.parent_table is None or can_share(view.parent_table):
        attributes.pop("info", None)
        attributes["_parent_table"] = None
    # A masked array that was made from a column or a mapped file has that one's attributes, here too.
    for name in attributes.keys() & {"_optinfo", "_basedict"}:
        attributes[name] = _unlinked(attributes[name])
    return attributes


def _unlinked(attributes: dict[str, Any]) -> dict[str, Any]:
    if isinstance(attributes.get("_mmap"), mmap.mmap):
        attributes = attributes | {"_mmap": None}
    if attributes.get("_parent_table") is None:
        return attributes
    return {name: it for name, it in attributes.items() if name != "info"} | {"_parent_table": None}


def _fill_column(column: Any, whole: tuple[Any, object, tuple[object, object]]) -> None:
    fill, parts, grouping = whole
    if parts is not None:
        fill(column, parts)
    _set_groups(column, grouping)


def _set_groups(column: Any, grouping: tuple[object, object]) -> None:
    column._groups = sys.modules["astropy.table"].ColumnGroups(column, *grouping)


def _fill_whole(table: Any, whole: tuple[Any, ...]) -> None:
    fill, parts, *extras = whole
    fill(table, parts)
    _set_extras(table, *extras)


def _set_extras(table: Any, is_masked: bool, grouping: Any, own: dict[str, object]) -> None:
    vars(table).update(own)
    table._set_masked(is_masked)
    if grouping:
        table._groups = sys.modules["astropy.table"].TableGroups(table, *grouping)


def _fill_own(table: Any, parts: tuple[dict[str, Any], object, object]) -> None:
    """An index, or the state, may hold its very columns, of which `__init__` would make views."""
    columns, meta, primary_key = parts
    table.__init__()
    table._make_table_from_cols(table, list(columns.values()), verify=False, names=list(columns))
    table.meta, table.primary_key = meta, primary_key


def _fill(table: Any, parts: tuple[dict[str, object], object]) -> None:
    """For the states of earlier releases."""
    columns, meta = parts
    table.__init__(columns, meta=meta, copy=False)
    for name, column in columns.items():
        if isinstance(column, np.ma.MaskedArray):
            table[name]._mask = np.ma.getmask(column)


def _fill_indexed(table: Any, parts: tuple[dict[str, Any], object, object]) -> None:
    """The same. Their `info` is whole only once they have been sliced."""
    _fill_own(table, ({name: it if _is_column(it) else it[:] for name, it in parts[0].items()}, *parts[1:]))


def _fill_copy(table: Any, parts: tuple[object, object]) -> None:
    table.__setstate__(parts[0])
    table.primary_key = parts[1]
