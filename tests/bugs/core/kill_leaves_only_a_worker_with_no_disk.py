"""A job has 100 MiB standing on its worker's disk, and in its checkpoint. After a kill, the only worker has no disk. The job stopped
as out of memory, with advice about `--memory` alone. Right: it is paused, its cause names `--disk`, and it goes on once a worker has one."""

from _saved_backlogs import *

with Cluster() as c:
    net, fed = held(1600)
    first = c.worker("64MiB", disk=True)
    c.submit(fed, "--workers", 1)
    await_checkpoint(c, 1600)
    c.worker("64MiB")
    first.kill()
    until(lambda: "--memory" in (c.status().get("cause") or ""), 60, "advice")
    status = c.status()
    if status["state"] != "paused" or "--disk" not in status["cause"]:
        verdict(False, f"{status['state']} ({status['cause']})")
    c.worker("64MiB", disk=True)
    result = outcome(c, net)
    verdict(not result, result or f"it went on after: {status['cause']}")
