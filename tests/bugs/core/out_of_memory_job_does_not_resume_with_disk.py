"""A job with one pipeline whose backlog is too large, and another that goes on for 50 s, stops as out of memory.
Run again with `--disk`, as docs/memory.md says to, it must resume and finish, as it does on a fresh store."""

from _core import *

n = lagged(Net(), 65536, 400 * 16)
n.p("clock", "count", tokens=500, rate=10)
n.p("ticks", "sink")
n.c("clock", "ticks")


def run(c, *more):
    with open(c.dir + "/j.json", "w") as f:
        json.dump(n.d, f)
    r = c.kahn(
        "run", c.dir + "/j.json", "--workers", 1, "--threads", 1, "--memory", "128MiB", *more, timeout=90
    )
    s = c.status()
    print("run", *more[:1], "-> exit", r.returncode, s["state"], s["cause"] or "")
    return r.returncode, s


with Cluster() as c:
    code, s = run(c, "--disk", c.dir + "/disk")
    assert code == 0 and is_same(s, n), "the control, with --disk from the start, did not finish"
with Cluster() as c:
    code, s = run(c)
    assert code == 4, "without --disk the job should be out of memory"
    code, s = run(c, "--disk", c.dir + "/disk")
verdict(
    code == 0 and is_same(s, n), f"run again with --disk, the job is {s['state']} (exit {code}): {s['cause']}"
)
