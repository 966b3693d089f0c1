"""Two Python stages on one thread each choose the first day of the week in `open`.
Right: each keeps its own. With --control they choose the same."""

import calendar
import sys
from pathlib import Path

import kahn
import numpy as np

sys.path.append(str(Path(__file__).parents[1]))
from connectors._connectors import Site, is_control, verdict

DAYS = {"monday": 0, "sunday": 0 if is_control() else 6}


class FirstDay(kahn.Stage):
    numbers = kahn.In(np.uint64, 1)
    day = kahn.Out(np.uint64, 1)

    def __init__(self, first):
        self.first = first

    def open(self):
        calendar.setfirstweekday(self.first)

    def fire(self, state, numbers):
        self.day.write(calendar.firstweekday())


with Site() as site:
    network = kahn.Network("weeks")
    for name, day in DAYS.items():
        parts = [network.add(f"{name}_in", "count", tokens=1), network.add(f"{name}_stage", FirstDay(day))]
        network.chain(*parts, network.add(f"{name}_out", "sink"))
    site.launch_worker("--allow-programs", threads=1)
    job = site.cluster.submit(network)
    job.wait(60)
    saved = {it: int(job.read(f"{it}_out", np.uint64)[0]) for it in DAYS}
    verdict(saved != DAYS and f"the job finished with {saved}", "each stage kept its own setting")
