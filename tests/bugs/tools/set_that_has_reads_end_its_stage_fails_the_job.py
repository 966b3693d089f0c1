"""A Python stage passes tokens on until it has passed `limit`, when its `reads` raises `kahn.End`. After three, `kahn set` makes that 0.

Right: the stage ends and the job finishes. With --control the limit becomes 1, which the stage has passed just as well."""

import sys
from pathlib import Path

import kahn
import numpy as np

sys.path.append(str(Path(__file__).parents[1]))
from connectors._connectors import Site, comes_true, is_control, until, verdict


class Head(kahn.Stage):
    values, out, limit = kahn.In(np.uint64, 1), kahn.Out(np.uint64, 1), kahn.Setting(1000, low=0)

    def start(self, state):
        state.passed = 0

    def reads(self, state):
        if state.passed >= self.limit:
            raise kahn.End
        return [self.values]

    def fire(self, state, values):
        state.passed += 1
        self.out.write(values)


with Site() as site:
    network = kahn.Network("head")
    network.chain(
        network.add("input", "live", size=8), network.add("head", Head()), network.add("out", "sink")
    )
    site.worker()
    job = site.cluster.submit(network)
    site.call("feed", "head", "input", "--keep-open", input=bytes(24))
    until(lambda: site.saved("head") == 24, 60, "the first output")
    job.set("head", limit=int(is_control()))
    site.call("feed", "head", "input", input=bytes(80), check=False)
    comes_true(lambda: job.status().state in ("failed", "finished"), 60)
    status = job.status()
    told = f"the job is {status.state}: {(status.cause or 'no cause').splitlines()[0]}"
    verdict(status.state != "finished" and told, told)
