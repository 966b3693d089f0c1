"""S3 is down for 26 s, and etcd is well. Meanwhile an antenna's three listeners are restarted with SIGTERM, one at a time
and 6 s apart. Each has used this store before.

Right: the night loses no sample, as when a restarted worker listens without S3, or the last listener stays until another
does. With --control the restarts come just before the outage."""

from _rig import *

rig = Rig(isolate(), workers=5)
listeners = small_night(rig, antennas=3, spares=2, seconds=300)[0]


def restart_in_turn():
    for m in listeners:
        rig.say(f"{ip(m)} exited {rig.signal(m, 'TERM')}")
        rig.start(m)
        time.sleep(6)


rig.at(3)
if CONTROL:
    restart_in_turn()
rig.signal(4, "KILL")
repair = threading.Timer(26, rig.start, [4])
repair.start()
if not CONTROL:
    restart_in_turn()
repair.join()
time.sleep(5)
rig.until(lambda: lag(rig) < 5, 40)
lost = lost_seconds(rig)
conclude(
    lost and f"{lost:.1f} s of every antenna are gaps, though two listeners or more were running throughout",
    "the night lost no sample",
)
