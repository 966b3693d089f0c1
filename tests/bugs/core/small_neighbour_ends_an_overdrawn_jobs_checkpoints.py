"""A job starts overdrawn on two workers of 512 MiB: one group reserves for large tokens that seldom come, and has a feedback loop
with one token of 8 bytes. Then a tiny job is submitted, and runs on the other worker. Right: the first job still takes checkpoints."""

from glob import glob

from _standing import *

n = Net()
n.p("numbers", "count", rate=100, group="a")
n.p("hash", "zip", group="a")
n.p("again", "fork", group="a")
n.p("rare", "slice", skip=1 << 40, group="a")
large = [n.p(f"large{i}", "map", size=32 << 20, group="a") for i in range(10)]
n.p("sum", "zip", group="a")
n.p("dumps", "sink", group="b")
n.p("out", "sink", group="b")
n.chain("numbers", "hash", "again", "rare", *large, "sum", "dumps")
n.c("again.1", "hash.1", initial=[0])
n.c("again.2", "out")
tiny = Net("tiny")
tiny.chain(tiny.p("numbers", "count", rate=10), tiny.p("out", "sink"))


def count_checkpoints(c, seconds):
    listed = lambda: {
        path.rpartition("/")[2].split("-")[1] for path in glob(f"{c.store}/objects/jobs/j-*/checkpoints/*")
    }
    before, gone, end = listed(), set(), time.time() + seconds
    while time.time() < end:
        # Only a commit deletes an earlier checkpoint.
        now = listed()
        gone, before = gone | (before - now), now
        time.sleep(0.05)
    return len(gone)


with Cluster() as c:
    c.worker("512MiB"), c.worker("512MiB")
    c.submit(n, "--workers", 2)
    until(lambda: c.status()["sinks"].get("out", {}).get("saved_bytes"), 30, "output")
    alone = count_checkpoints(c, 8)
    assert alone, "it took no checkpoint even alone"
    c.submit(tiny)
    until(lambda: c.status("tiny")["sinks"].get("out", {}).get("saved_bytes"), 30, "output of the tiny job")
    time.sleep(3)
    beside, s = count_checkpoints(c, 35), c.status()
    print(s["state"], s["verdict"], *{l.partition(": ")[2] for l in c.logs().splitlines() if "WARN" in l})
verdict(beside > 0, f"{alone} checkpoints in 8 s alone, and {beside} in 35 s beside a tiny job")
