"""A worker of 1 GiB trades tokens with 32 others on its machine through shared rings, which no budget covers, while a backlog
takes all of its memory. Right: its resident size stays under `--memory`."""

from _core import *

PEERS = 32
n = lagged(Net(), 65536, 1 << 20)
for process in n.d["processes"].values():
    process["group"] = "hub"
for peer in range(PEERS):
    # Enough passes each way to touch the whole of both rings.
    names = [f"{name}{peer}" for name in ("source", "away", "back", "end")]
    n.p(names[0], "count", tokens=400, size=65536, group="hub")
    n.p(names[1], "add", group=f"peer{peer}")
    n.p(names[2], "map", group="hub")
    n.p(names[3], "sink", group="hub")
    n.chain(*names)

with Cluster() as c:
    for _ in range(PEERS + 1):
        c.worker("1GiB")
    c.submit(n, "--workers", PEERS + 1)
    status = c.wait(timeout=120)
    assert status["state"] == "out_of_memory", status
    peak = max(c.peaks())
    assert peak > 768 << 20, f"the hub held only {peak >> 20} MiB"
    verdict(peak <= 1 << 30, f"the fullest worker peaked at {peak >> 20} of 1024 MiB")
