"""A job needs two large workers. One is killed, and is back after 8 s. A small spare is up meanwhile.
Right: the job pauses, and saves again within 15 s of the return, as it does with no spare."""

import itertools

from _known import *

processes, channels = {}, []
for group in "ab":
    chain = [f"{group}{n}" for n in range(8)]
    kinds = [
        {"kind": "count", "size": 8 << 20, "rate": 1},
        *[{"kind": "map", "size": 8 << 20}] * 5,
        {"kind": "map"},
        {"kind": "sink"},
    ]
    processes |= {name: kind | {"group": group} for name, kind in zip(chain, kinds)}
    channels += itertools.pairwise(chain)


def trial(has_spare):
    with Site() as site:
        store = site.dir / "store"
        start = lambda memory: site.start(
            KAHN, "worker", "--store", store, "--threads", 1, "--memory", memory
        )
        start("200MiB")
        until(lambda: members(site, store), 30, "a leader")
        victim = start("200MiB")
        site.kahn(store, "submit", site.network("j", processes, channels), "--workers", 2)
        until(lambda: total(site.status(store, "j")) > 16, 30, "output")
        if has_spare:
            start("64MiB")
            until(lambda: len(members(site, store)) == 3, 30, "a spare")
        site.kill(victim)
        time.sleep(8)
        away = site.status(store, "j")
        address(start("200MiB"))
        end = time.time() + 15
        while total(status := site.status(store, "j")) == total(away) and time.time() < end:
            time.sleep(0.2)
        print(
            f"{'a small spare' if has_spare else 'no spare'}: {away['state']} while it is away, and {status['state']} after: {status['cause']}"
        )
        return total(status) > total(away)


assert trial(False), "the control fails too"
verdict(not trial(True) and "the job stays stopped though both its workers are back", "the job went on")
