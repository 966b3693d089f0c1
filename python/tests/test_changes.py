"""Settings, mends and freeing, from the package."""

import json

import numpy as np
import pytest
from test_stages import pythons_of

import kahn


class Scale(kahn.Stage):
    x, y = kahn.In(np.uint64, 1), kahn.Out(np.float64, 2)
    gain = kahn.Setting(1.0, low=0)

    def __init__(self, gain, offset=0):
        self.gain, self.offset = gain, offset

    def start(self, state):
        state.count = 0

    def open(self):
        self.table = np.arange(100) * self.gain

    def fire(self, state, x):
        state.count += 1
        self.y.write([state.count, self.table[x[0]] + self.offset])


def fed(stage):
    network = kahn.Network("fed")
    network.chain(
        network.add("input", "live", size=8), network.add("stage", stage), network.add("out", "sink")
    )
    return network


def answer(job):
    """The stage's output for the second of two ones."""
    with job.feed("input", offset=job.fed_bytes("input"), keep_open=True) as feeder:
        rows = feeder.write(np.ones(2, np.uint64)) // 8
    (last,) = job.stream("out", ("<f8", 2), rows - 1, rows, follow=True)
    return last[0].tolist()


def test_a_setting_changes_in_the_same_python_and_outlasts_its_worker(empty, start_worker, tmp_path):
    worker, job = start_worker("--allow-programs"), empty.submit(fed(Scale(2)))
    assert answer(job) == [2, 2]
    pythons = pythons_of(worker)
    for values, said in [
        ({"gain": -1}, "from 0"),
        ({"gain": "a"}, "not a number"),
        ({"offset": 1}, "`gain`"),
    ]:
        with pytest.raises(kahn.BadInput, match=said):
            job.set("stage", **values)
    for count, gain in [(4, 0.5), (6, 3)]:
        job.set("stage", gain=gain)
        assert answer(job) == [count, gain]
    assert pythons_of(worker) == pythons
    worker.kill()
    start_worker("--allow-programs")
    assert answer(job) == [8, 3]
    with pytest.raises(kahn.BadInput, match="`kahn set` has changed"):
        empty.mend(fed(Scale(5)))
    assert answer(empty.mend(fed(Scale(2, offset=10)))) == [10, 13]
    assert answer(empty.mend(fed(Scale(2, offset=20)), afresh="stage")) == [2, 23]

    fed(Scale(2)).save(tmp_path / "network.json")
    (tmp_path / "status.json").write_text(json.dumps(job.status().json))
    np.ones(8, np.uint64).tofile(tmp_path / "input")
    flags = {"changes": tmp_path / "status.json", "feed": f"input={tmp_path / 'input'}"}
    empty.binary.call("reference", tmp_path / "network.json", tmp_path / "right", **flags)
    assert (tmp_path / "right/out.bin").read_bytes() == job.read("out", ("<f8", 2), 0, 8).tobytes()


def test_a_follower_frees_what_it_has_read(empty, start_worker):
    worker, job = start_worker("--allow-programs"), empty.submit(fed(Scale(1)))
    row = ("<f8", 2)
    assert [answer(job), answer(job)] == [[2, 1], [4, 1]]
    with pytest.raises(kahn.BadInput, match="has saved 64 bytes"):
        job.free("out", row, 5)
    for stop in [3, 1]:
        job.free("out", row, stop)
    with pytest.raises(kahn.BadInput, match="freed"):
        job.read("out", row, 2)
    worker.kill()
    start_worker("--allow-programs")
    assert answer(job) == [6, 1]
    assert job.read("out", row, 3)[:, 0].tolist() == [4, 5, 6]
