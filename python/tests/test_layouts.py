"""Mends that give waiting tokens another type."""

import numpy as np
import pytest
from conftest import wait_until

import kahn
from kahn.stages import likeness, shipping

FIELDS = [("ra", "<f8"), ("dec", "<f8")]
RECORD, SWAPPED = (FIELDS, 3), (FIELDS[::-1], 3)
WIDE, TALL = (np.float64, (2, 3)), (np.float64, (3, 2))
BYTES, NUMBERS = (np.uint8, 48), (np.float64, 6)


class Writer(kahn.Stage):
    number = kahn.In(np.uint64, 1)

    def __init__(self, layout, label):
        self.found, self.label = kahn.Out(*layout), label

    def fire(self, state, number):
        self.found.write(bytes(48))


class Caster(kahn.Stage):
    numbers = kahn.In(np.uint64)

    def __init__(self, dtype):
        self.cast = kahn.Out(dtype)

    def fire(self, state, numbers):
        self.cast.write(numbers.tobytes())


def network(layouts, label="", names="ab", is_earlier=False):
    """A token of the first writer waits behind a `gather` and a `fork`, since the `switch` gets no control token."""
    made = kahn.Network("job")
    made.add("mix", "gather")
    for port, (name, layout) in enumerate(zip(names, layouts, strict=False)):
        made.chain(made.add(f"in_{port}", "live"), made.add(name, Writer(layout, label)))
        made.connect(f"{name}.found", f"mix.{port}")
        for output in made.document["processes"][name]["program"]["outputs"] if is_earlier else []:
            del output["layout"]
    made.chain(made.add("go", "live"), made.add("gate", "switch"), made.add("out", "sink"))
    made.connect("mix", made.add("split", "fork"))
    made.connect("split.0", "gate.1")
    made.connect("split.1", made.add("seen", "sink"))
    return made


@pytest.mark.parametrize(
    ("is_earlier", "old", "refused"),
    [
        (False, [RECORD, SWAPPED], [[SWAPPED, RECORD], [WIDE, SWAPPED]]),
        (False, [WIDE, TALL], [[TALL, TALL], [NUMBERS, TALL]]),
        (False, [BYTES, BYTES], [[NUMBERS, BYTES]]),
        (True, [RECORD, BYTES], [[SWAPPED, BYTES]]),
        (True, [WIDE, WIDE], [[TALL, TALL]]),
    ],
)
def test_waiting_tokens_keep_their_layout(empty, start_worker, is_earlier, old, refused):
    start_worker("--allow-programs")
    job = empty.submit(network(old, is_earlier=is_earlier))
    with job.feed("in_0", keep_open=True) as feeder:
        feeder.write(bytes(8))
    wait_until(lambda: job.read("seen").size)
    for layouts in refused:
        with pytest.raises(kahn.BadInput, match="its old type"):
            empty.mend(network(layouts))
    empty.mend(network(old, "other code"))
    with pytest.raises(kahn.BadInput, match="its old type"):
        empty.mend(network([(np.int64, 6), (np.int64, 6)], names="cd"))
    empty.mend(network(old, names="cd"))


@pytest.mark.parametrize("name", ["make", "renamed"])
@pytest.mark.parametrize("is_reversed", [False, True])
def test_numbers_and_records_are_not_read_as_each_other(empty, start_worker, is_reversed, name):
    def network(dtype, name):
        made = kahn.Network("job")
        maker = made.add(name, "map", size=48) if dtype is None else made.add(name, Caster(dtype))
        made.chain(
            made.add("in", "live", size=48),
            made.add("first", "map", size=48),
            maker,
            made.add("split", "fork"),
        )
        made.chain(made.add("go", "live"), made.add("gate", "switch"), made.add("out", "sink"))
        made.connect("split.0", "gate.1")
        made.connect("split.1", made.add("seen", "sink"))
        return made

    old, new = (FIELDS, None) if is_reversed else (None, FIELDS)
    start_worker("--allow-programs")
    job = empty.submit(network(old, "make"))
    with job.feed("in", keep_open=True) as feeder:
        feeder.write(bytes(48))
    wait_until(lambda: job.read("seen").size)
    with pytest.raises(kahn.BadInput, match="its old type"):
        empty.mend(network(new, name), afresh=[name])
    if old is None:
        empty.mend(network(np.uint8, name), afresh=[name])


@pytest.mark.parametrize("scalar", [np.void, np.record])
def test_the_code_tells_the_layouts_that_are_stored_beside_it(scalar):
    nested = np.dtype([("flag", "?"), ("at", "M8[s]"), ("place", FIELDS, (2,)), ("name", "U3")], align=True)
    nested = np.dtype((scalar, nested))

    class Several(kahn.Stage):
        plain, turned = kahn.Out(">f4", (3, -1), most=4), kahn.Out(*WIDE)

        def __init__(self):
            self.rows, self.turned = [kahn.Out(nested, 2), kahn.Out("c16", (2, 2))], kahn.Out(*TALL)

        def fire(self, state):
            raise kahn.End

    program = shipping.process_of(Several())["program"]
    stored = {output["name"]: output["layout"] for output in program["outputs"]}
    assert len(set(stored.values())) == 4
    assert likeness.layouts_in(program["code"]) == {
        name: stored[name] for name in ["plain", "rows0", "rows1"]
    }
