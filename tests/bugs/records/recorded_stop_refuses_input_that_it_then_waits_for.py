"""A live source is in lockstep with a generator that has run ahead of it. The job is cancelled and asked to stop, and its feeder offers
the rest of its input. Then the job is submitted again.

docs/commands.md: sources in lockstep end "where the furthest one is. The rest catch up". `stop` says that the job "finishes when it
next runs". Right: it does, whether or not that input was taken. With --control the job is not cancelled first."""

import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import comes_true, until

FIRST, CLOCK = 100, 300

with Site() as site:
    site.launch_worker()
    processes = {
        "input": {"kind": "live"},
        "clock": {"kind": "count", "tokens": CLOCK, "rate": 1000},
        "samples": {"kind": "sink"},
        "times": {"kind": "sink"},
    }
    file = site.network_file(network("night", processes, ["input>samples", "clock>times"], lockstep=True))
    site.call("submit", file)
    feeder = site.launch(site.binary, "feed", "night", "input", stdin=subprocess.PIPE, bufsize=0)
    feeder.stdin.write(bytes(8 * FIRST))
    until(lambda: site.saved("night", "samples") == 8 * FIRST, 30, "the first input is saved")
    until(lambda: site.saved("night", "times") == 8 * CLOCK, 30, "the generator is ahead")

    if "--control" not in sys.argv:
        site.call("cancel", "night")
    stop = site.launch(site.binary, "stop", "night")
    until(lambda: site.status("night")["stop"], 30, "the stop is asked for")
    comes_true(lambda: stop.poll() is not None, 2)
    feeder.stdin.write(bytes(8 * CLOCK))
    feeder.stdin.close()
    # A feeder may also wait for the job's next run.
    comes_true(lambda: feeder.poll() is not None, 3)
    print(stop.log.read_text() + feeder.log.read_text(), end="")

    site.call("submit", file)
    comes_true(lambda: site.status("night")["state"] == "finished", 20)
    status = site.status("night")
    verdict(
        status["state"] != "finished"
        and f"the job is still {status['state']}, and waits for input that it has refused: {status['stop']['positions']}",
        "the job has finished",
    )
