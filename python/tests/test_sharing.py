"""A state that has one of the stage's objects, and a part of that object too."""

import array
import collections
import time

import numpy as np
import pytest

import kahn
from kahn.stages.instance import Instance
from kahn.stages.shipping import pack


def opened(make, version=0, is_packed=False):
    """An instance whose `holder` has what `make` gives."""

    class Holder:
        def __init__(self):
            self.held, self.version, self.loaded = make(), version, time.time()

    class Hold(kahn.Stage):
        out = kahn.Out(np.float64, shape=1)

        def __init__(self):
            self.holder = Holder() if is_packed else None

        def open(self):
            self.holder = self.holder or Holder()

        def fire(self, state):
            pass

    (instance := Instance(pack(Hold())[0])).open()
    return instance


def saved_with(instance, cut):
    holder = instance.state.holder = instance.stage.holder
    instance.state.part = cut(holder.held)
    instance.check_saved(saved := instance.save())
    return saved


def change(part):
    if isinstance(part, np.ndarray):
        part += 1
    else:
        part.append(1)


def whole(held):
    return held


def tail(held):
    return held[1:]


def last(held):
    return held[-1]


CASES = {
    "permuted axes": (lambda: np.ones((2, 3, 4)).transpose(1, 0, 2) * 1.0, last),
    "a reversed view": (lambda: np.arange(12.0)[::-2], tail),
    "a row of a large table": (lambda: np.zeros((500, 500))[3], tail),
    "a field": (lambda: np.zeros(3, "f8,i2"), lambda it: it["f0"]),
    "dates": (lambda: np.arange(4).astype("M8[s]"), tail),
    "objects": (lambda: np.array([1, 2, 3], object), tail),
    "masked values": (lambda: np.ma.array([1.0, 2, 3], mask=[0, 1, 0]), tail),
    "a bytearray": (lambda: bytearray(b"ab"), whole),
    "an array of Python's": (lambda: array.array("d", [1]), whole),
    "a list in a deque": (lambda: collections.deque([[1], [1]]), last),
}


@pytest.mark.parametrize("version", [0, 1])
@pytest.mark.parametrize("is_packed", [False, True])
@pytest.mark.parametrize("case", CASES)
def test_a_part_is_still_shared_after_a_restore_or_a_mend_of_something_else(case, is_packed, version):
    make, cut = CASES[case]
    old, new = opened(make, 0, is_packed), opened(make, version, is_packed)
    new.restore(saved_with(old, cut))
    assert new.state.holder is new.stage.holder
    change(old.state.part)
    change(new.state.part)
    assert repr(new.state.part) == repr(old.state.part)
    assert repr(new.state.holder.held) == repr(old.state.holder.held) != repr(make())


def test_a_slice_of_a_mapped_file_is_still_shared(tmp_path):
    np.arange(4.0).tofile(path := str(tmp_path / "table"))
    old, new = (opened(lambda: np.memmap(path, float, "c")) for _ in range(2))
    new.restore(saved_with(old, tail))
    change(new.state.part)
    assert new.state.holder.held.tolist() == [0, 2, 3, 4]


@pytest.mark.parametrize("mended", [[1.0, 2.0, 3.0], [4, 5, 6], [1], [1, 2, 3, 4]])
def test_a_restore_fails_by_name_when_a_mend_changes_the_attribute(mended):
    old, new = opened(lambda: np.array([1, 2, 3])), opened(lambda: np.array(mended))
    saved = saved_with(old, lambda it: (it, it[1:]))
    with pytest.raises(kahn.StageError, match="a part of `Holder.held`"):
        new.restore(saved)
    assert new.stage.holder.held.tolist() == mended


def test_a_restore_brings_back_the_rows_that_the_object_does_not_see():
    old, new = (opened(lambda: np.zeros((2, 2))[0]) for _ in range(2))
    old.stage.holder.held.base[1] = 7
    new.restore(saved_with(old, lambda it: it.base))
    change(new.state.part)
    assert new.state.part.tolist() == [[1, 1], [8, 8]]
    assert new.state.holder.held.tolist() == [1, 1]


def test_a_restore_does_not_write_over_the_rows_that_a_mend_has_changed():
    old, new = opened(lambda: np.array([[0, 0], [1, 1]])[0]), opened(lambda: np.array([[0, 0], [2, 2]])[0])
    saved = saved_with(old, lambda it: it.base)
    with pytest.raises(kahn.StageError, match="a part of `Holder.held`"):
        new.restore(saved)
    assert new.stage.holder.held.base.tolist() == [[0, 0], [2, 2]]


def test_a_part_of_an_attribute_that_open_never_makes_alike_is_still_shared():
    old, new = (opened(lambda: [time.time(), [0]]) for _ in range(2))
    new.restore(saved_with(old, last))
    assert new.state.part is new.state.holder.held[-1]


def test_a_restore_fails_by_name_if_open_never_makes_the_part_itself_alike():
    old, new = (opened(lambda: [[time.time()]]) for _ in range(2))
    saved = saved_with(old, last)
    with pytest.raises(kahn.StageError, match="a part of `Holder.held`"):
        new.restore(saved)


def test_a_view_of_a_read_only_array_is_still_shared():
    def locked():
        view = (base := np.zeros(4))[1:]
        base.flags.writeable = False
        return view

    old, new = opened(locked), opened(locked)
    new.restore(saved_with(old, tail))
    change(new.state.part)
    assert new.state.holder.held.tolist() == [0, 1, 1]


@pytest.mark.parametrize("index", ["key", ["key", "total"]])
@pytest.mark.parametrize("cut", [lambda it: it["total"], lambda it: it["key"], lambda it: it["total"][1:]])
def test_an_indexed_table_goes_on_sharing_its_columns_and_keeping_its_index(index, cut):
    from astropy.table import Table

    old, new, table = opened(list), opened(list), Table({"key": [3, 1, 2], "total": [0, 1, 2]})
    table.add_index(index)
    old.state.table, old.state.part = table, cut(table)
    old.check_saved(saved := old.save())
    new.restore(saved)
    for state in old.state, new.state:
        state.table["key"][1], state.part[0] = 7, 5
    assert new.state.table.iloc[:].as_array().tolist() == table.iloc[:].as_array().tolist()
    assert new.state.part.tolist() == old.state.part.tolist()


def timed_table():
    from astropy.table import Table
    from astropy.time import Time

    return Table({"time": Time([60000, 60001], format="mjd"), "total": [0, 0]})


def check_shared(table, name):
    old, new = opened(list), opened(list)
    old.state.table, old.state.part = table, table[name]
    new.restore(old.save())
    new.state.part[0] = new.state.part[1] + 1
    assert new.state.table[name][0] == new.state.part[0]


def test_a_column_is_never_parted_from_a_table_that_is_indexed_by_time():
    (table := timed_table()).add_index("time")
    try:
        check_shared(table, "total")
    except kahn.StageError as error:
        assert "the column `total`" in str(error)
    old = opened(list)
    old.state.table, old.state.part = table, (table["total"].copy(), table[0])
    old.check_saved(old.save())


@pytest.mark.parametrize("index, name", [("time", "total"), ("total", "time")])
def test_a_table_with_times_is_saved_beside_its_column(index, name):
    (table := timed_table()).add_index(index)
    check_shared(table, name)


def test_a_column_is_never_parted_from_a_table_that_would_copy_it():
    from astropy.timeseries import TimeSeries

    for name in ["time", "total"]:
        with pytest.raises(kahn.StageError, match="its state cannot be saved"):
            check_shared(TimeSeries(timed_table()), name)


def varied_table(is_masked):
    from astropy import coordinates, table, time, units

    columns = {
        "plain": [3, 1, 2],
        "masked": table.MaskedColumn([3, 1, 2], mask=[0, 0, 0]),
        "quantity": [3.0, 1, 2] * units.m,
        "time": time.Time([60003, 60001, 60002], format="mjd"),
        "place": coordinates.SkyCoord([3, 1, 2], [3, 1, 2], unit="deg"),
    }
    return table.QTable(columns, masked=is_masked, meta={"night": 7})


@pytest.mark.parametrize("is_masked", [False, True])
@pytest.mark.parametrize("index", [None, "plain", "quantity", "time"])
@pytest.mark.parametrize("name", ["plain", "masked", "quantity", "time", "place"])
def test_a_column_beside_its_table_is_that_tables_own(name, index, is_masked):
    old, new, table = opened(list), opened(list), varied_table(is_masked)
    if index:
        table.add_index(index)
    old.state.part, old.state.table = table[name], table
    old.check_saved(saved := old.save())
    new.restore(saved)
    new.restore(new.save())
    assert new.state.part is new.state.table[name]
    for state in old.state, new.state:
        state.part.info.description = "changed"
        state.table.remove_row(1)
        state.table.add_row(state.table[0])
    assert new.state.table.pformat() == table.pformat()
    assert (new.state.table[name].info.description, new.state.table.meta) == ("changed", {"night": 7})
    if index:
        assert new.state.table.iloc[:].pformat() == table.iloc[:].pformat()
