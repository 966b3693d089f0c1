"""The only source of a job in lockstep is live, and its feeder has ended within a token. No worker is up as it is stopped.
Then a worker starts.

docs/commands.md: `stop` "says so if that run must wait for input". Right: the job finishes. If `stop` has not said that it would,
it has named the source and its flags, and the job finishes with one of those.
With --control the input ends with a whole token."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until


def has_finished_or_stalled():
    status = site.status("night")
    is_stalled = status["sinks"]["out"]["saved_bytes"] and (status.get("stall") or {}).get("seconds", 0) > 15
    return (status["state"] == "finished" or is_stalled) and status


with Site() as site:
    processes = {"input": {"kind": "live", "size": 64}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("night", processes, ["input>out"], lockstep=True)))
    site.call("feed", "night", "input", "--keep-open", input=bytes(128 if "--control" in sys.argv else 80))
    stop = site.call("stop", "night", check=False, text=True)
    site.launch_worker()
    if "finishes when it next runs" not in stop.stdout or stop.returncode:
        said = stop.stdout + stop.said
        if not all(word in said for word in ("`input`", "--fill-gaps", "--end-short")):
            verdict(f"`stop` exits {stop.returncode}, and gives no remedy: {said!r}", "")
        until(lambda: site.saved("night"), 90, "the job runs")
        site.call("stop", "night", "--end-short", timeout=90)
    status = until(has_finished_or_stalled, 90, "the job finishes or stalls", 0.5)
    verdict(
        status["state"] != "finished"
        and f"`stop` said {stop.stdout.strip()!r}, and it is {status['state']}: {status['stall']['cause']}",
        "the job has finished",
    )
