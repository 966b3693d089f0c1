"""A Python stage's state grows to 200 MiB, beyond what it declared, on a worker of the default 2 GiB. It then stays so, and the job runs on through
some checkpoints. The worker is killed, and another of the same size is started.

The job must go on, as it does in the control, where no worker is killed. With --set the trigger is a `kahn set`, and no kill.
"""

import sys
import time

import kahn
import numpy as np
from _connectors import Site, comes_true, is_control, verdict

MIB = 200


class Grow(kahn.Stage):
    values = kahn.In(np.uint64, 1)
    out = kahn.Out(np.uint64, 1)
    unused = kahn.Setting(1)

    def start(self, state):
        state.tables = {}

    def fire(self, state, values):
        if key := int(values[0]):
            state.tables[key] = np.full(1 << 17, key, np.uint64)
        self.out.write(len(state.tables))


def answers(values):
    feeder.write(np.array(values, np.uint64))
    comes_true(lambda: job.status().state == "failed" or site.saved("grown") == feeder.position, 30)
    return site.saved("grown") == feeder.position


def runs_for_ten_seconds():
    return all(answers([0]) and not time.sleep(0.5) for _ in range(20))


with Site() as site:
    network = kahn.Network("grown")
    network.chain(network.add("input", "live"), network.add("grow", Grow()), network.add("out", "sink"))
    worker = site.worker(memory="2GiB")
    job = site.cluster.submit(network)
    feeder = job.feed("input")
    assert all(answers(range(first, first + 5)) for first in range(1, MIB, 5)) and runs_for_ten_seconds(), (
        job.status()
    )
    if "--set" in sys.argv:
        job.set("grow", unused=2)
    elif not is_control():
        worker.kill()
        site.worker(memory="2GiB")
    if runs_for_ten_seconds():
        verdict("", "the job went on")
    first = job.status()
    site.cluster.submit(network)
    again = "goes on" if runs_for_ten_seconds() else f"is {job.status().state}"
    verdict(f"the job is {first.state}: {first.cause}. Submitted again, it {again}", "")
