"""Four branches share a backlog of 27 MiB on a worker of 64 MiB. It fits unless the program's start-up code is counted as in use.
Right: the job finishes, within the cap."""

from _core import *

BLOCKS = 27 * 16

net = lagged(Net(), 65536, BLOCKS)
for branch in 2, 3, 4:
    net.c(f"split.{branch}", f"pair.{branch}")
with Cluster() as c:
    c.worker("64MiB")
    c.submit(net, "--workers", 1)
    status = c.wait()
    peak = c.peaks()[0]
    verdict(
        status["state"] == "finished" and is_same(status, net) and peak <= 64 << 20,
        f"the job is {status['state']}, and its worker came to {peak >> 20} MiB",
    )
