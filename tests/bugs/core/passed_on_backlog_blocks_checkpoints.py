"""Five branches share a standing backlog of 69 MiB on a worker of 256 MiB with no disk, each behind a stage that passes it on. A restore
would hold it only once. Right: checkpoints go on while it stands."""

from _standing import *

with Cluster() as c:
    c.worker("256MiB")
    c.submit(passed_on(standing(1100, 3000, branches=5)), "--workers", 1)
    end, said = time.time() + 240, ""
    while "restore its backlog" not in said and time.time() < end:
        time.sleep(0.5)
        status = c.status()
        assert status["state"] in ("waiting", "running", "paused"), status
        said = status.get("no_checkpoint", "")
    verdict(not said, said or "checkpoints go on")
