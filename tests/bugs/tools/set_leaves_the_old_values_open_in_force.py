"""A Python stage has a time zone for a setting, hands it to the C library in `open`, and writes the local hour of each time that it reads.
Its state holds a sentinel, and is declared too large for trial firings. `kahn set` changes the zone.

Right: the hours are the new zone's from the change's position on. With --control the state holds `None` instead."""

import os
import sys
import time
from pathlib import Path

import kahn
import numpy as np

sys.path.append(str(Path(__file__).parents[1]))
from connectors._connectors import Site, comes_true, is_control, until, verdict

IDLE = object()


class Hour(kahn.Stage):
    times, out, zone = kahn.In(np.uint64, 1), kahn.Out(np.uint64, 1), kahn.Setting("UTC-1")
    state_bytes = 16 << 20

    def __init__(self, has_sentinel):
        self.has_sentinel = has_sentinel

    def open(self):
        os.environ["TZ"] = self.zone
        time.tzset()

    def start(self, state):
        state.mode = IDLE if self.has_sentinel else None

    def fire(self, state, times):
        self.out.write(time.localtime(int(times[0])).tm_hour)


with Site() as site:
    network = kahn.Network("hours")
    source, hour = network.add("input", "live", size=8), network.add("hour", Hour(not is_control()))
    network.chain(source, hour, network.add("out", "sink"))
    site.worker()
    job = site.cluster.submit(network)
    with job.feed("input") as feeder:
        feeder.write(np.zeros(3, np.uint64))
        until(lambda: site.saved("hours") == 24, 60, "the first output")
        job.set("hour", zone="UTC-8")
        feeder.write(np.zeros(5, np.uint64))
    comes_true(lambda: job.status().state in ("failed", "finished"), 60)
    status, hours = job.status(), job.read("out", "<u8").tolist()
    at = status.json["changes"][0]["at"]
    told = f"the change is at {at}, and the job is {status.state} with the hours {hours}"
    verdict(hours != [1] * at + [8] * (8 - at) and told, told)
