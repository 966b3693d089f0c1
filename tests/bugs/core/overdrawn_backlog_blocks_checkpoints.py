"""A standing backlog of 172 MiB, of mixed sizes, fits a worker of 256 MiB only by an overdraft. A restore would have to reserve
it all, so no checkpoint is committed while it stands. Right: one is."""

from _standing import *

with Cluster() as c:
    c.worker("256MiB")
    c.submit(of_mixed_sizes(standing(2750, 3000)), "--workers", 1)
    end, said = time.time() + 240, ""
    while "restore its backlog" not in said and time.time() < end:
        time.sleep(0.5)
        status = c.status()
        assert status["state"] in ("waiting", "running", "paused"), status
        said = status.get("no_checkpoint", "")
    verdict(not said, said or "checkpoints go on")
