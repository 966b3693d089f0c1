"""A running job is mended so that it has one stage fewer before its sink, and then the page and the metrics are asked.
Right: the server goes on, and gives each stage's saved bytes as `status` does. A mend that changes a parameter is the control."""

import itertools
import time

from _guards import Cluster, conclude, until


def chain(*stages):
    names = ["numbers", *stages, "out"]
    processes = {name: {"kind": "add"} for name in stages}
    processes |= {"numbers": {"kind": "count", "rate": 100}, "out": {"kind": "sink"}}
    return processes, list(itertools.pairwise(names))


def trial(what, after):
    with Cluster() as c:
        c.worker()
        c.watch()
        c.submit("night", *chain("a", "b"))
        until(lambda: c.saved("night") and c.metric_verdict("night") == "healthy", 30, "healthy job")
        c.submit("night", *after, "--mend")
        time.sleep(3)
        assert c.status("night")["state"] == "running"
        for server in "running", "restarted":
            try:
                c.get("/metrics")
                saving = [s["name"] for s in c.page("night")["job"]["stages"] if s["saved_bytes"]]
                fault = None if saving == ["out"] else f"the saved bytes of `out` are given to {saving}"
            except OSError as error:
                time.sleep(1)
                panic = [
                    line
                    for line in open(c.watcher.log).read().splitlines()
                    if "panicked" in line or "index" in line
                ]
                fault = f"the server exits {c.watcher.poll()} ({error}): {' '.join(panic)}"
            print(f"{what}, {server} server: {fault or 'all is well'}")
            c.watch()
        return fault


same = chain("a", "b")
same[0]["a"]["amount"] = 2
assert trial("control", same) is None
faults = [trial("a stage is removed", chain("a")), trial("a stage is added", chain("a", "b", "c"))]
conclude(any(faults), "; ".join(filter(None, faults)), "the page and the metrics follow a mend")
