"""The rules for Python stages, which need no worker."""

import itertools

import numpy as np
import pytest

import kahn


def stage(**members):
    """It passes three floats on, but for what is given here."""
    plain = {"x": kahn.In("f4", 3), "y": kahn.Out("f4", 3), "fire": lambda self, state, x: self.y.write(x)}
    return type("Mine", (kahn.Stage,), plain | members)()


def firing(fire, **members):
    return stage(fire=fire, **members)


def counting():
    seen = []
    return firing(lambda self, state, x: (seen.append(0), self.y.write(x * len(seen)))[1])


def importing(self, state, x):
    import conftest  # noqa: F401


@pytest.mark.parametrize(
    ("make", "said"),
    [
        (lambda: type(stage()), r"write `Mine\(\)`"),
        (lambda: stage(y=None), "no output; declare a `kahn.Out`"),
        (lambda: stage(x=kahn.In("O")), "fixed size"),
        (lambda: stage(x=kahn.In("f4", (-1, -1))), "at most one -1"),
        (lambda: stage(memory="1GiB"), "whole number of bytes"),
        (lambda: stage(x=None, y=kahn.Out("f4")), "give it a shape, or `most`"),
        (lambda: firing(lambda self, x: None), r"test_trial.py, line \d+.*def fire\(self, state, x\)"),
        (lambda: firing(lambda self, state, x: x), r"call `self.y.write"),
        (lambda: firing(lambda self, state, x: self.y.write(x[:2])), r"\(3,\), but was given \(2,\)"),
        (lambda: firing(lambda self, state, x: self.y.write(x) or self.y.write(x)), "`tokens=2`"),
        (lambda: stage(y=kahn.Out("f4", most=2)), "`most=3`"),
        (lambda: firing(lambda self, state, x: self.y.write(x.repeat(2)), y=kahn.Out("f4")), "`most=6`"),
        (lambda: stage(start=lambda self, state: {"total": 0}), "`state.total = 0`"),
        (lambda: stage(reads=lambda self, state: ["x"]), "list of its inputs"),
        (lambda: stage(reads=lambda self, state: [self.x] * 2), "`tokens=2`"),
        (lambda: stage(start=lambda self, state: setattr(state, "x", (x for x in []))), "cannot be saved"),
        (lambda: stage(table=(x for x in [])), "in `open`"),
        (lambda: firing(importing), "move this import to the top"),
        (counting, "firing 2 did something else"),
    ],
)
def test_a_mistake_is_named_with_its_fix(make, said):
    with pytest.raises(kahn.StageError, match=said):
        kahn.Trial(make()).feed(x=[[1, 2, 3]] * 2).check()


class Merge(kahn.Stage):
    out = kahn.Out("i8", (), tokens=6)

    def __init__(self, count):
        self.parts = [kahn.In("i8", (), tokens=2, may_end=True) for _ in range(count)]

    def fire(self, state, parts):
        for value in itertools.chain(*parts):
            self.out.write(value)

    def finish(self, state):
        self.out.write(-1)


def test_a_row_of_inputs_that_end_apart():
    trial = kahn.Trial(Merge(3)).feed(parts0=[1], parts2=[2, 3, 4, 5, 6])
    assert trial.check()["out"] == [1, 2, 3, 4, 5, 6, -1]


def test_the_padding_of_records_is_zero():
    record = np.dtype([("flag", "u1"), ("value", "<u4")], align=True)
    padded = firing(lambda self, state, x: self.y.write(x), x=kahn.In(record), y=kahn.Out(record))
    (token,) = kahn.Trial(padded).feed(x=[b"\xff" * 8]).check()["y"]
    assert token.tobytes() == b"\xff\0\0\0\xff\xff\xff\xff"
