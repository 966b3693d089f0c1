"""A job runs on two workers, and needs a little more memory than one has. One of them is drained, with no fault.

Right: `drain` exits 1 and changes nothing, or the job goes on. With --control the job needs far more than one has."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import comes_true, until

SIZE = "26MiB" if "--control" in sys.argv else "22MiB"

processes, channels = {}, []
for group in "ab":
    processes[f"large_{group}"] = {"kind": "count", "size": SIZE, "rate": 1, "group": group}
    processes[f"small_{group}"] = {"kind": "map", "group": group}
    processes[f"out_{group}"] = {"kind": "sink", "group": group}
    channels += [f"large_{group}>small_{group}", f"small_{group}>out_{group}"]

with Site() as site:
    for _ in range(2):
        site.launch_worker(memory="128MiB")
    site.await_workers(2)
    site.call("submit", site.network_file(network("job", processes, channels)), "--workers", 2)
    saved = lambda: site.saved("job", "out_a")
    until(lambda: saved() >= 24, 30, "the job runs")
    drained = next(worker["address"] for worker in site.members() if not worker["is_leader"])
    drain = site.call("drain", drained, check=False)
    print(f"drain: {drain.returncode}, {drain.said}")
    before = saved()
    goes_on = comes_true(lambda: saved() >= before + 24, 20)
    cause = site.status("job").get("cause")
    verdict(
        not goes_on and f"`drain` exited {drain.returncode}, and the job stays paused: {cause}",
        f"`drain` exited {drain.returncode}, and the job goes on",
    )
