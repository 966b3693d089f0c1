"""A fed job has checkpoints of 8 MiB, and its worker is restarted. Meanwhile input has filled the store's disk (a tmpfs; it needs root), but for
the room of one and a half checkpoints. Right: the next checkpoint frees the oldest one, which the log no longer names, and so the job works
its backlog off. In the control, there is room for two and a half."""

import shutil

from _operators import *

MIB, TOKEN = 1 << 20, 1 << 16
STATE = 8 * MIB
# `holder` always has one large token, which keeps changing.
PROCESSES = {
    "sky": {"kind": "live", "size": TOKEN},
    "small": {"kind": "map", "size": 8},
    "out": {"kind": "sink"},
    "clock": {"kind": "count", "step": 2, "rate": 20},
    "fork": {"kind": "fork"},
    "large": {"kind": "map", "add": 1, "size": STATE},
    "holder": {"kind": "merge"},
    "digest": {"kind": "map", "size": 8},
    "ticks": {"kind": "sink"},
}
CHANNELS = [("sky", "small"), ("small", "out"), ("clock", "fork"), ("fork.0", "holder.0")]
CHANNELS += [("fork.1", "large"), ("large", "holder.1"), ("holder", "digest"), ("digest", "ticks")]


def trial(room):
    with Site() as site:
        disk = site.dir / "disk"
        disk.mkdir()
        site.run("mount", "-t", "tmpfs", "-o", "size=200m", "kahn-test", disk)
        try:
            store, fed = disk / "store", 0
            site.kahn(store, "submit", site.network("night", PROCESSES, CHANNELS))
            freed = lambda: site.status(store, "night")["live_sources"]["sky"]["trimmed"]
            kept = lambda: sorted(
                (it.name, it.stat().st_size // MIB) for it in store.glob("objects/jobs/*/checkpoints/*")
            )

            def feed(tokens):
                nonlocal fed
                data = bytes(tokens * TOKEN)
                site.kahn(store, "feed", "night", "sky", "--keep-open", "--offset", fed, input=data)
                fed += len(data)

            workers = site.workers(store, 1)
            feed(16)
            until(lambda: freed() == fed, 60, "the first input is freed")
            time.sleep(0.5)
            site.kill(*workers)
            feed(1600)
            site.run("fallocate", "-l", shutil.disk_usage(disk).free - int(room * STATE), disk / "other")
            before = kept()
            site.workers(store, 1)
            try:
                until(lambda: freed() == fed, 40, "the backlog is freed", 0.5)
            except TimeoutError:
                pass
            status = site.status(store, "night")
            site.kill(*site.children)
            print(
                f"room for {room}: {freed() // MIB} of {fed // MIB} MiB freed; checkpoints {before}, then {kept()}; "
                f"{status['state']}: {status['cause']}"
            )
            return freed() == fed
        finally:
            site.kill(*site.children)
            site.run("umount", disk)


if not trial(2.5):
    print("the control fails")
    sys.exit(2)
verdict(
    not trial(1.5) and "the job is stuck on a full disk, which holds three checkpoints and used input",
    "the job worked its backlog off",
)
