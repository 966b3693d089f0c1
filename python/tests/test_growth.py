"""Stages that take more memory than they declare."""

import numpy as np
import pytest

import kahn


def line(stage, tokens):
    network = kahn.Network("grows")
    network.chain(
        network.add("numbers", "count", tokens=tokens),
        network.add("stage", stage),
        network.add("out", "sink"),
    )
    return network


class Hoard(kahn.Stage):
    number, total = kahn.In(np.uint64), kahn.Out(np.uint64, 1)

    def start(self, state):
        state.arrays = {}

    def fire(self, state, number):
        state.arrays[int(number[0])] = np.full(1 << 17, number[0])
        self.total.write(sum(int(array[-1]) for array in state.arrays.values()))


def test_a_state_grows_until_its_worker_is_full_and_goes_on_in_a_larger_one(empty):
    network = line(Hoard(), 300)
    with pytest.raises(kahn.JobStopped, match="(?s)`stage`.*no room for more.*--memory"):
        empty.run(network, workers=1, threads=1, memory="256MiB")
    job = empty.run(network, workers=1, threads=1, memory="3GiB")
    assert np.array_equal(job.read("out", "<u8"), np.cumsum(np.arange(300)))


def test_a_compiled_function_needs_no_declaration(empty):
    double = pytest.importorskip("numba").njit(lambda values: values + values)

    class Compiled(kahn.Stage):
        number, twice = kahn.In(np.uint64), kahn.Out(np.uint64)

        def fire(self, state, number):
            self.twice.write(double(number))

    job = empty.run(line(Compiled(), 3), workers=1, threads=1)
    assert job.read("out", "<u8").tolist() == [0, 2, 4]
