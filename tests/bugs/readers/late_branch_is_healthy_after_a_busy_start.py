"""A branch gets 20,000 quick tokens in its first second. From then on it gets four a second, which take a second each, so it falls ever
further behind its paced sources. (A `gather` joins the two sorts, and a Python stage sleeps for as long as each token says.)

Right: once it is over 15 s late, the job is not `healthy`. With --control the quick tokens are only two."""

import sys
import time
from pathlib import Path

import kahn
import numpy as np

sys.path.append(str(Path(__file__).parents[1]))
from connectors._connectors import Site, is_control, verdict

QUICK, RATE = 2 if is_control() else 20_000, 4


class Work(kahn.Stage):
    seconds = kahn.In(np.uint64, 1)
    done = kahn.Out(np.uint64, 1)

    def fire(self, state, seconds):
        time.sleep(seconds.item())
        self.done.write(seconds)


with Site() as site:
    network = kahn.Network("night")
    both = network.add("both", "gather", counts=[QUICK, 1 << 40])
    network.connect(network.add("quick", "count", step=0, tokens=QUICK, rate=QUICK), "both.0")
    network.connect(network.add("slow", "count", start=1, step=0, rate=RATE), "both.1")
    network.chain(both, network.add("work", Work()), network.add("out", "sink"))
    site.worker(threads=4)
    site.await_workers(1)
    site.cluster.submit(network)
    began = time.time()
    time.sleep(28)
    verdicts = []
    for _ in range(3):
        status = site.status("night")
        done = status["sinks"]["out"]["saved_bytes"] // 8 - QUICK
        late = time.time() - began - done / RATE
        print(f"{done=}, {late:.0f} s late:", status["verdict"])
        verdicts.append(status["verdict"]["health"])
        time.sleep(1)
    assert late > 15
    verdict(
        "healthy" in verdicts and f"it is {late:.0f} s late, and called {verdicts}",
        f"it is called {verdicts}",
    )
