"""A live night on eight workers, with two spares. One after another, for 6 s each and with no break:

1. a third of the pairs of workers drop only large packets;
2. other pairs are silent one way, and then others both ways. The leader is in some of each;
3. the leader and two seated workers reach neither S3 nor etcd.

The last pairs and the store stay cut for 24 s, which is longer than any stream waits.

Right: the beam keeps coming, with no gap, no worker replaced and the same leader. The control has no faults."""

import itertools

from _rig import *

rig = Rig(isolate(), workers=8, flags=("--disk-size", "300MB", "--memory", "512MiB"))
small_night(rig, antennas=6, spares=2, seconds=300)
rig.until(lambda: rig.beam)
leader, wrong = rig.leader(), []
pairs = list(itertools.combinations(rig.workers, 2))
seated = [m for m in rig.workers if f"{ip(m)}:7400" in rig.status()["workers"] and m != leader]


def suffer(name, paths, rounds=1, what=""):
    """Returns the repair."""
    repair = rig.drop(*(f"ip saddr {ip(a)} ip daddr {ip(b)} {what}" for a, b in paths if not CONTROL))
    for _ in range(rounds):
        saved = len(rig.beam)
        time.sleep(6)
        if len(rig.beam) == saved:
            wrong.append(f"the beam stood still while {name}")
    return repair


def both_ways(paths):
    return [path for a, b in paths for path in [(a, b), (b, a)]]


suffer("large packets were lost", both_ways(pairs[0::3]), what="meta length > 1400")()
suffer("pairs were silent one way", pairs[1::3])()
suffer("pairs were silent", both_ways(pairs[2::3]))
suffer("the store was cut", both_ways(itertools.product([leader, *seated[:2]], ETCD + rig.minios)), rounds=4)
wrong += [f"{it['event']}: {it['cause']}" for it in rig.events() if it["event"] == "recovery"]
logs = "".join(open(f"{rig.logs}/m{m}.log").read() for m in rig.workers)
wrong += [f"a log says `{it}`" for it in ("fell silent", "died or closed", "lost touch") if it in logs]
wrong += ["the leader changed"] * (rig.leader() != leader) + ["samples were lost"] * bool(lost_seconds(rig))
conclude("; ".join(wrong), "the night went on with the same workers")
