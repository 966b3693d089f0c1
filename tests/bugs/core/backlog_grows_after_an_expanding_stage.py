"""A delayed branch has a stage that turns tokens of 64 KiB into 124 KiB. The backlog is 250 MiB before that stage, under half of a
worker of 512 MiB, so the job must finish, as it does when the stage expands them still more, to 256 KiB."""

from _core import *


def trial(size):
    n = lagged(Net(), 65536, 4000)
    n.p("expand", "map", size=size)
    n.d["channels"][-1]["to"] = "expand"
    n.c("expand", "pair.1")
    with Cluster() as c:
        c.worker("512MiB")
        c.submit(n, "--workers", 1)
        s = c.wait(timeout=120)
        print(
            f"to {size >> 10} KiB: {s['state']}, peak {max(c.peaks()) >> 20} MiB; grown:",
            {e["channel"]: e["to"] >> 20 for e in c.events() if e["event"] == "grow"},
        )
        return s["state"] == "finished" and is_same(s, n), s


assert trial(256 << 10)[0], "the control did not finish"
is_right, s = trial(124 << 10)
verdict(is_right, f"a network that needs a backlog of 250 MiB is {s['state']} on 512 MiB")
