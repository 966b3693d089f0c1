"""The map's last spare, which neither listens nor runs a process, is cut off from the other workers. It still reaches the
store. The disks hold over a minute.

Right: the night loses no sample. With --control the spare is cut off from the store too."""

from _rig import *

rig = Rig(isolate(), workers=5, flags=("--disk-size", "72MB"))
small_night(rig, antennas=3, spares=2, seconds=300)
spare = int(json.loads(rig.kahn("map", "--json").stdout)["spares"][-1].split(":")[0].split(".")[-1]) - 1
print("it leads" if spare == rig.leader() else "it does not lead")
rig.at(5)
rig.cut([spare], None if CONTROL else [m for m in rig.workers if m != spare])
while rig.now() < 98 and lag(rig) < 15 and lost_seconds(rig) < 5:
    status = rig.status()
    rig.say(f"lag {lag(rig):.1f} s,", status["state"], status["cause"], status["verdict"])
    time.sleep(6)
lost, behind = lost_seconds(rig), lag(rig)
print(dict(collections.Counter(event["event"] for event in rig.events())))
conclude(
    (lost or behind > 15)
    and f"{lost:.1f} s of heard samples are gaps, and the night is {behind:.0f} s behind",
    "the night lost no sample",
)
