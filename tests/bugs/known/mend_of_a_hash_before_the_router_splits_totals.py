"""One Python stage computes each key's hash, a router deals by it, and two stages count by key. A mend changes the hash.

Right: the mend is refused until the user says what becomes of the counts, or the counts are right. Control: there is no mend.
"""

import kahn
import numpy as np

from connectors._connectors import Site, is_control, until, verdict


class Hash(kahn.Stage):
    keys = kahn.In(np.uint64, 1)
    pairs = kahn.Out(np.uint64, 2)

    def __init__(self, salt):
        self.salt = salt

    def fire(self, state, keys):
        self.pairs.write([int(keys[0]), int(keys[0]) + self.salt])


class Route(kahn.Stage):
    pairs = kahn.In(np.uint64, 2)
    parts = [kahn.Out(np.uint64, 1), kahn.Out(np.uint64, 1)]  # noqa: RUF012

    def fire(self, state, pairs):
        self.parts[int(pairs[1]) % 2].write(int(pairs[0]))


class Count(kahn.Stage):
    keys = kahn.In(np.uint64, 1)
    counts = kahn.Out(np.uint64, 2)

    def start(self, state):
        state.counts = {}

    def fire(self, state, keys):
        key = int(keys[0])
        state.counts[key] = state.counts.get(key, 0) + 1
        self.counts.write([key, state.counts[key]])


def counting(salt):
    network = kahn.Network("totals")
    network.chain(
        network.add("input", "live"), network.add("hash", Hash(salt)), network.add("route", Route())
    )
    for part in range(2):
        network.chain(network.add(f"count_{part}", Count()), network.add(f"out_{part}", "sink"))
        network.connect(f"route.{part}", f"count_{part}")
    return network


with Site() as site:
    site.worker()
    job, keys = site.cluster.submit(counting(0)), np.arange(6, dtype=np.uint64)
    with job.feed("input") as feeder:
        feeder.write(keys)
        until(
            lambda: site.saved("totals", "out_0") + site.saved("totals", "out_1") == 6 * 16,
            30,
            "the first counts",
        )
        try:
            is_control() or site.cluster.mend(counting(1))
        except kahn.BadInput as refusal:
            print("refused:", refusal)
        feeder.write(keys)
    job.wait(60)
    rows = np.concatenate([job.read(f"out_{part}", np.uint64).reshape(-1, 2) for part in range(2)])
    totals = [int(rows[rows[:, 0] == key, 1].max()) for key in keys]
    verdict(
        totals != [2] * 6 and f"each key came twice, the totals are {totals}, and the job finished",
        "every total is 2",
    )
