"""`stop` lets generators go on while a loop drains, even for longer than its patience, and gives up aloud on one that never does.

A paced generator steers the loop, or is zipped with what leaves it. What is saved must be what a job saves that nobody stops.
It ends as that does too, in a deadlock at the empty loop, unless the stop has come before the first token that steers nothing.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
from _core import KAHN, Cluster, Net, verdict

FED = np.arange(101, 107, dtype=np.uint64)
# Every other steering token lets one of the 46 out.
LAST_NEEDED = 2 * 46


def run(name, shape, stops):
    n = Net(name)
    n.chain(n.p("input", "live"), n.p("entry", "gather"), n.p("route", "switch") + ".1")
    control = {"step": 2} if shape == "endless" else {"tokens": 200}
    n.c(n.p("control", "count", rate=10, **control), "route.0")
    n.c("route.0", "entry.1", initial=[0] * 40)
    if shape == "zipped":
        n.chain("route.1", n.p("pair", "zip"), n.p("out", "sink"))
        n.c(n.p("clock", "count", rate=4, tokens=60), "pair.1")
    else:
        n.c("route.1", n.p("out", "sink"))
    assert cluster.submit(n).returncode == 0
    subprocess.run([KAHN, "feed", name, "input", "--store", cluster.store], input=FED.tobytes(), check=True)
    if stops:
        stop = cluster.stop_when_asked if shape == "endless" else partial(cluster.kahn, "stop")
        stop(name, timeout=80)
    code = cluster.kahn("wait", name, timeout=80).returncode
    stalls = [event["cause"] for event in cluster.events(name) if event["event"] == "stall"]
    saved = cluster.kahn("cat", name, "out", text=False).stdout
    print(f"{name}: exit {code}, {len(saved) // 8} tokens; {stalls}")
    return code, saved, any("passed over" in cause for cause in stalls)


with Cluster() as cluster, ThreadPoolExecutor(5) as pool:
    cluster.worker()
    cluster.worker()
    cases = [(shape, stops) for shape in ("steered", "zipped") for stops in (False, True)] + [
        ("endless", True)
    ]
    found = dict(zip(cases, pool.map(lambda case: run(f"{case[0]}_{case[1]}", *case), cases), strict=True))
    steered_until = cluster.status("steered_True")["stop"]["positions"]["control"]["tokens"]
print(f"the steering ended after {steered_until} tokens")
assert all(len(found[shape, False][1]) == 8 * 46 for shape in ("steered", "zipped")), "the control failed"
expected = {shape: found[shape, False] for shape in ("steered", "zipped")}
if steered_until == LAST_NEEDED:
    expected["steered"] = (0, *expected["steered"][1:])
wrong = [shape for shape in expected if found[shape, True] != expected[shape]]
wrong += ["endless"] * (found["endless", True] != (0, b"", True))
verdict(not wrong, f"the loops that a stop has treated wrongly: {wrong}")
