"""The only source of a job in lockstep is live, and its feeder has ended within a token. No worker is up, so `stop` says that the job
"finishes when it next runs", and exits 0. Then a worker starts.

docs/commands.md: a live source that stays short makes `stop` exit 1, and name its flags. Right: it does that, or the job finishes.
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
    if "finishes when it next runs" not in stop.stdout or stop.returncode:
        verdict("", f"`stop` exits {stop.returncode}: {stop.stdout + stop.said!r}")
    site.launch_worker()
    status = until(has_finished_or_stalled, 90, "the job finishes or stalls", 0.5)
    verdict(
        status["state"] != "finished"
        and f"`stop` said {stop.stdout.strip()!r}, and it is {status['state']}: {status['stall']['cause']}",
        "the job has finished",
    )
