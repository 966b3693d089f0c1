"""Which packed stages are the same stage."""

import decimal
import sys
import types

import numpy as np
import pytest

import kahn
from kahn.stages.likeness import is_alike
from kahn.stages.shipping import pack


def packed(value=1, gain=2):
    class Transform(kahn.Stage):
        out = kahn.Out(np.float64, shape=1)
        factor = gain

        def __init__(self):
            self.value = value

        def fire(self, state):
            self.out.write(np.lazy.transform(self.value) * self.factor)

    return pack(Transform())[0]


def test_a_submodule_that_happens_to_be_imported_makes_no_other_stage(monkeypatch):
    before = packed()
    monkeypatch.setitem(sys.modules, "numpy.lazy", types.ModuleType("numpy.lazy"))
    assert packed() != before
    assert is_alike(before, packed())


def test_any_other_difference_does():
    row, cycle = [0], []
    cycle.append(cycle)
    values = [
        0,
        1,
        True,
        1.0,
        0.0,
        -0.0,
        "1",
        b"1",
        None,
        (1,),
        [1],
        {1},
        {1: 2},
        {2: 1},
        [1, 2],
        [2, 1],
        cycle,
    ]
    values += [[row, row], [[0], [0]], [[0, 0]], np.zeros(2), np.ones(2), "a" * 64 + "-1", "b" * 64 + "-1"]
    values += [lambda: 1, lambda: 2, np.sin, np.cos, np, np.linalg, types.SimpleNamespace(a=1)]
    codes = [*map(packed, values), packed(gain=3)]
    for digits in (3, 4):
        with decimal.localcontext(prec=digits):
            codes.append(packed())
    for number, code in enumerate(codes):
        assert [it for it, other in enumerate(codes) if is_alike(code, other)] == [number]


@pytest.mark.parametrize("gain", [2, 3])
def test_a_class_that_only_a_function_leads_to_counts(gain):
    def maker(gain):
        class Inner:
            factor = gain

        return lambda: Inner

    assert is_alike(packed(maker(2)), packed(maker(gain))) == (gain == 2)
