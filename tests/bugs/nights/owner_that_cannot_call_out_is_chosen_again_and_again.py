"""A partition of one way: an antenna's owner can open no connection to other workers, but they can to it. The two other
listeners hear every frame and reach each other, and there are two spares.

Right: the night goes on within 40 s. With --control the same worker is cut off from the others in both directions.
With --long it goes on until the disks, which hold over a minute, are full."""

from _rig import *

LONG = "--long" in sys.argv
rig = Rig(isolate(), workers=5, flags=("--disk-size", "72MB"))
owner = small_night(rig, antennas=3, spares=2, seconds=300)[0][0]
rig.at(5)
if CONTROL:
    rig.cut([owner], [m for m in rig.workers if m != owner])
else:
    rig.drop(f"ip saddr {ip(owner)} tcp dport 7400")
while rig.now() < (150 if LONG else 45):
    time.sleep(8)
    status = rig.status()
    rig.say(f"lag {lag(rig):.1f} s,", status["state"], status["cause"], status["verdict"])
behind = lag(rig)
if LONG:
    sh("nft flush ruleset")
    time.sleep(25)
    rig.say(f"25 s after the repair the lag is {lag(rig):.1f} s, and {lost_seconds(rig):.1f} s are gaps")
conclude(behind > 20 and f"the night stands still, {behind:.0f} s behind the sky", "the night went on")
