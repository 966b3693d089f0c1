"""A listener dies, and a spare holds its antennas' samples. That stand-in then loses its way to etcd, and no relay helps.
It still reaches all workers, and the map has another spare that is well.

Right: the night goes on, and loses no sample. With --control the stand-in is cut off from everything instead.
The disks hold 45 s, to keep this short. With --long they hold over a minute, and it goes on until samples are lost."""

from _rig import *

LONG = "--long" in sys.argv
rig = Rig(isolate(), workers=4, flags=("--disk-size", "72MB" if LONG else "48MB"))
listeners = small_night(rig, antennas=3, spares=1, seconds=300)[0]
stand_in = next(m for m in rig.workers if m not in listeners)
rig.at(1)
rig.signal(listeners[2], "KILL")
rig.at(3)
rig.machine(14)
rig.start(14)
rig.until(lambda: len(rig.listing()) == 4)
rig.map(["--antennas", "3", "--sample-rate", str(RATE)], "--spares", 1)
assert f"{ip(14)}:7400" in rig.kahn("map", "--json").stdout, "the new worker is in the map"
rig.cut([stand_in]) if CONTROL else rig.cut([stand_in], ETCD, ALL_BUT_DIALS)
rig.at(35)
while rig.now() < (240 if LONG else 90) and (lost_seconds(rig) < 10 if LONG else lag(rig) < 21):
    status = rig.status()
    rig.say(f"lag {lag(rig):.1f} s,", status["state"], status["cause"], status["verdict"])
    time.sleep(4)
lost, behind = lost_seconds(rig), lag(rig)
conclude(
    (lost or behind > 20)
    and f"the night is {behind:.0f} s behind, and {lost:.1f} s of heard samples are gaps",
    "the night went on, and lost no sample",
)
