"""A job needs both of two workers. One is killed, so the job pauses. The other is drained, and then the first is started again.

Right: `drain` exits 1, and the job goes on. With --control the drain comes just before the kill."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.networks import network
from _harness.processes import end
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import comes_true, until

processes, channels = {}, []
for group in "ab":
    processes[f"large_{group}"] = {"kind": "count", "size": "26MiB", "rate": 1, "group": group}
    processes[f"small_{group}"] = {"kind": "map", "group": group}
    processes[f"out_{group}"] = {"kind": "sink", "group": group}
    channels += [f"large_{group}>small_{group}", f"small_{group}>out_{group}"]

with Site() as site:
    site.launch_worker(memory="128MiB")
    site.await_workers(1)
    drained = site.leader()
    killed = site.launch_worker(memory="128MiB")
    site.call("submit", site.network_file(network("job", processes, channels)), "--workers", 2)
    saved = lambda: site.saved("job", "out_a")
    until(saved, 30, "the job runs")
    drain = lambda: site.call("drain", drained, check=False)

    done = drain() if "--control" in sys.argv else None
    end(killed)
    until(lambda: "fit" in (site.status("job").get("cause") or ""), 30, "the job lacks room")
    done = done or drain()
    print(f"drain: {done.returncode}, {done.said}")
    before = saved()
    site.launch_worker(memory="128MiB")
    goes_on = comes_true(lambda: saved() > before, 20)
    cause = site.status("job").get("cause")
    verdict(
        done.returncode == 0 and not goes_on and f"`drain` exited 0, and the job stays paused: {cause}",
        f"`drain` exited {done.returncode}, and the job {'goes on' if goes_on else 'is slow to go on'}",
    )
