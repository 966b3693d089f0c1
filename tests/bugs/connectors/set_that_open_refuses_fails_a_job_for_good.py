"""A Python stage reads the file that a `kahn.Setting` names, in `open`. The operator mistypes that name in `kahn set`, which exits 0, and the job fails.

Some documented step must get the job going again: `set` with the right name and `submit`, or a mend whose `open` does not raise.
It is also right if the mistyped `set` is refused. The control has no typing error.
"""

import os

import kahn
import numpy as np
from _connectors import Site, comes_true, is_control, until, verdict


class Scale(kahn.Stage):
    values = kahn.In(np.uint64, 1)
    out = kahn.Out(np.uint64, 1)
    table = kahn.Setting("")

    def __init__(self, table, is_lenient):
        self.table, self.is_lenient = table, is_lenient

    def open(self):
        self.gain = 1
        if os.path.exists(self.table) or not self.is_lenient:
            with open(self.table) as file:
                self.gain = int(file.read())

    def fire(self, state, values):
        self.out.write(values * np.uint64(self.gain))


def network(is_lenient=False):
    made = kahn.Network("scaled")
    source = made.add("input", "count", rate=1000)
    made.chain(source, made.add("scale", Scale(str(site.dir / "first"), is_lenient)), made.add("out", "sink"))
    return made


def goes_on_after(name, step):
    before = site.saved("scaled")
    try:
        step()
    except kahn.BadInput as refusal:
        return tried.append(f"{name} is refused ({str(refusal).splitlines()[0][:130]})")
    comes_true(lambda: job.status().state == "failed" or site.saved("scaled") > before + 8000, 20)
    tried.append(f"after {name} it is {job.status().state}")
    return site.saved("scaled") > before + 8000


with Site() as site:
    for name in ["first", "second"]:
        (site.dir / name).write_text("2")
    site.worker()
    job, tried = site.cluster.submit(network()), []
    until(lambda: site.saved("scaled") > 24000, 30, "the job runs")
    try:
        job.set("scale", table=str(site.dir / ("second" if is_control() else "secnod")))
    except kahn.BadInput:
        pass
    comes_true(lambda: job.status().state == "failed", 5)
    goes_on = (
        goes_on_after(
            "set and submit",
            lambda: (job.set("scale", table=str(site.dir / "second")), site.cluster.submit(network())),
        )
        or goes_on_after("a mend", lambda: site.cluster.mend(network(True)))
        or goes_on_after("a mend with --afresh", lambda: site.cluster.mend(network(True), afresh="scale"))
    )
    verdict(not goes_on and "; ".join(tried), "; ".join(tried))
