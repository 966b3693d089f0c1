"""A worker of 1 GiB is taken up by a job for 15 s, and one of 256 MiB runs a tiny job. A third job, which fits only on the large
worker, is submitted with `--workers 1`. Right: it waits for its turn, and finishes. In the control the large worker is free."""

from concurrent.futures import ThreadPoolExecutor

from _standing import *


def chain(name, stages, tokens, rate=None):
    """It reserves for tokens of 16 MiB, of which only the last comes."""
    n = Net(name)
    n.p("numbers", "count", tokens=tokens, rate=rate)
    n.p("last", "slice", skip=tokens - 1)
    large = [n.p(f"large{i}", "map", size=16 << 20) for i in range(stages)]
    n.chain("numbers", "last", *large, n.p("sum", "zip"), n.p("out", "sink"))
    return n


def trial(is_busy):
    with Cluster() as c:
        is_running = lambda job: c.status(job)["state"] == "running"
        c.worker("1GiB")
        c.await_workers(1)
        c.worker("256MiB")
        c.await_workers(2)
        c.submit(chain("tiny", 0, 36000, 10), "--workers", 1)
        until(lambda: is_running("tiny"), 30, "tiny job")
        if is_busy:
            c.submit(chain("busy", 24, 150, 10), "--workers", 1)
            until(lambda: is_running("busy"), 30, "busy job")
        c.submit(chain("j", 10, 1), "--workers", 1)
        s = c.wait(timeout=50)
        print(f"large worker busy: {is_busy} -> {s['state']}", s["cause"] or "")
        return s


with ThreadPoolExecutor() as pool:
    control, s = pool.map(trial, (False, True))
assert control["state"] == "finished", "the control did not finish"
verdict(s["state"] == "finished", f"the job is {s['state']}: {s['cause']}")
