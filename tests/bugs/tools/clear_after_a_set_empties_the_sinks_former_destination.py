"""A Python sink has written three rows to one file. `kahn set` gives it another, and exits 0. That one does not exist, so the job fails.
The operator has the sink make it, by a mend with `--clear`.

Right: the first file keeps its rows, whether or not the mend is refused. With --control the second file exists, and the sink has written to it."""

import sys
from pathlib import Path

import kahn
import numpy as np

sys.path.append(str(Path(__file__).parents[1]))
from connectors._connectors import Site, comes_true, is_control, until, verdict


class Rows(kahn.Sink):
    values, path = kahn.In(np.uint64, 1), kahn.Setting("")

    def __init__(self, path):
        self.path = str(path)

    def start(self, state):
        state.position = 0

    def connect(self, state, fresh):
        self.file = open(self.path, "wb" if fresh else "r+b", 0)

    def fire(self, state, values):
        self.file.seek(8 * state.position)
        self.file.write(values.tobytes())
        state.position += 1


def rows(path):
    return np.fromfile(path, "<u8").tolist() if path.exists() else None


def feed(*values, keep_open=True):
    with job.feed("input", offset=job.fed_bytes("input"), keep_open=keep_open) as feeder:
        feeder.write(np.array(values, np.uint64))


with Site() as site:
    first, second, network = site.dir / "first", site.dir / "second", kahn.Network("rows")
    network.chain(network.add("input", "live", size=8), network.add("database", Rows(first)))
    site.worker()
    job = site.cluster.submit(network)
    feed(1, 2, 3)
    until(lambda: rows(first) == [1, 2, 3], 60, "the first rows")
    if is_control():
        second.touch()
    job.set("database", path=str(second))
    feed(4, 5)
    until(lambda: rows(second) or job.status().state == "failed", 60, "the change is reached")
    try:
        site.cluster.mend(network, clear="database")
    except kahn.BadInput as refusal:
        print(refusal)
    feed(6, 7, keep_open=False)
    comes_true(lambda: job.status().state in ("failed", "finished"), 60)
    told = f"the first file has {rows(first)}, the second {rows(second)}, and the job is {job.status().state}"
    verdict(rows(first)[:3] != [1, 2, 3] and told, told)
