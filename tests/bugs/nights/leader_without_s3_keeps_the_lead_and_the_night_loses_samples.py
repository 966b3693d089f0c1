"""The leader, a spare that runs no process, loses its way to S3, and no relay helps. It still reaches etcd and all workers, and they reach S3.
With --date, its date is an hour off instead, so that S3 refuses it. The disks hold over a minute.

Right: the night loses no sample, as when another worker takes the lead. With --control the other spare is hit instead."""

from _rig import *

rig = Rig(isolate(), workers=5, flags=("--disk-size", "72MB"), dates="--date" in sys.argv)
listeners = small_night(rig, antennas=3, spares=2, seconds=100)
leader = rig.leader()
spares = [m for m in rig.workers if m not in listeners[0]]
assert leader in spares, "the map leaves the leader as a spare"
victim = next(m for m in spares if (m == leader) != CONTROL)
rig.at(3)
rig.date(victim, 3600) if rig.dates else rig.cut([victim], rig.minios, ALL_BUT_DIALS)
while rig.now() < 96 and lost_seconds(rig) < 5:
    status = rig.status()
    rig.say(
        f"leader {ip(rig.leader() or -1)}, lag {lag(rig):.1f} s,",
        status["state"],
        status["cause"],
        status["verdict"],
    )
    time.sleep(6)
lost, events = lost_seconds(rig), collections.Counter(event["event"] for event in rig.events())
print(dict(events))
conclude(
    lost
    and f"{lost:.1f} s of heard samples are gaps, and the leader is {'the same' if rig.leader() == leader else 'another'}",
    "the night lost no sample",
)
