"""A `deal` gives two interleaved streams to two Python stages that add them up. A mend gives it another name and other `counts`.

Right: that is refused until the user says what becomes of the totals. With --control the `deal` keeps its name."""

import sys
from pathlib import Path

import kahn
import numpy as np

sys.path.append(str(Path(__file__).parents[1]))
from connectors._connectors import Site, comes_true, is_control, until, verdict


class Total(kahn.Stage):
    values, out = kahn.In(np.uint64, 1), kahn.Out(np.uint64, 1)

    def start(self, state):
        state.total = 0

    def fire(self, state, values):
        state.total += int(values[0])
        self.out.write(state.total)


def network(name, counts):
    made = kahn.Network("totals")
    made.connect(made.add("input", "live", size=8), made.add(name, "deal", counts=counts))
    for part in range(2):
        made.chain(made.add(f"total_{part}", Total()), made.add(f"out_{part}", "sink"))
        made.connect(f"{name}.{part}", f"total_{part}")
    return made


with Site() as site:
    site.worker()
    job, pairs = site.cluster.submit(network("split", [1, 1])), np.array([1, 100] * 2, "<u8").tobytes()
    site.call("feed", "totals", "input", "--keep-open", input=pairs)
    until(lambda: site.saved("totals", "out_1") == 16, 60, "the first totals")
    try:
        site.cluster.mend(network("split" if is_control() else "pairs", [2, 2]))
    except kahn.BadInput as refusal:
        assert "--keep-state" in str(refusal), refusal
    site.call("feed", "totals", "input", input=pairs * 2)
    assert comes_true(lambda: job.status().state == "finished", 60)
    totals = [job.read(f"out_{part}", "<u8").tolist()[-1] for part in range(2)]
    verdict(
        totals != [4, 400] and f"the mend asked nothing, and the totals are {totals}", "the mend was refused"
    )
