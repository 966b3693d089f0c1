"""A job's backlog of 100 MiB fits only the larger of two workers, which gets SIGTERM. Unlike `drain`, that cannot be refused.
Right: the worker exits 0, and the job is paused with a cause, and finishes with the right bytes once the worker is back."""

from _saved_backlogs import *

with Cluster() as c:
    net, fed = held(1600)
    large = c.worker("512MiB")
    c.submit(fed, "--workers", 1)
    await_checkpoint(c, 1600)
    c.worker("64MiB")
    large.terminate()
    code = large.wait(40)
    until(lambda: "--memory" in (c.status().get("cause") or ""), 60, "advice")
    status = c.status()
    if (code, status["state"]) != (0, "paused"):
        verdict(False, f"the worker exited {code}, and the job is {status['state']} ({status['cause']})")
    c.worker("512MiB")
    result = outcome(c, net)
    verdict(not result, result or f"it went on after: {status['cause']}")
