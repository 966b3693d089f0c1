"""A lockstep job is behind its acknowledged input. `stop` is run just as a mend that adds a stage goes in.
Right: whichever of the two wins, the job finishes with all of the input that was acknowledged before."""

import random
import subprocess
import time

from _changes import Cluster, conclude, network

DATA = bytes(range(256)) * 6250


def job(has_stage):
    processes = {"src": {"kind": "live"}, "out": {"kind": "sink"}}
    if has_stage:
        processes["add"] = {"kind": "add", "amount": 0}
    return network("job", processes, ["src>add", "add>out"] if has_stage else ["src>out"], lockstep=True)


def trial(delay):
    # It is behind since no worker is up yet.
    with Cluster(0) as cluster:
        cluster.submit(job(False))
        cluster.run("feed", "job", "src", "--keep-open", input=DATA)
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        mend = cluster.spawn("submit", cluster.write(job(True)), "--mend", **quiet)
        time.sleep(delay) if delay is not None else mend.wait()
        stop = cluster.run("stop", "job", check=False)
        mend.wait()
        cluster.start_worker()
        cluster.run("stop", "job", check=False)
        end = cluster.run("wait", "job", check=False)
        status = cluster.status("job")
        if cluster.cat("job", "out") == DATA:
            return []
        cluster.run("export", "job", cluster.path("input"), "--input")
        with open(cluster.path("input", "src.bin"), "rb") as file:
            held = len(file.read())
        return [
            (
                f"mend, stop and wait exit {mend.returncode}, {stop.returncode} and {end.returncode}; the job is {status['state']} with "
                f"{status['sinks']['out']['saved_bytes']} of {len(DATA)} acknowledged bytes, and the journal still holds {held}"
            )
        ]


assert not any(trial(None) for _ in range(5)), "the control, with one after the other, went wrong"
faults, deadline = [], time.monotonic() + 150
for attempt in range(1, 61):
    faults = trial(random.random() * 0.02)
    if faults or time.monotonic() > deadline:
        break
print(f"{attempt} tries")
conclude(faults, "no acknowledged input was dropped")
