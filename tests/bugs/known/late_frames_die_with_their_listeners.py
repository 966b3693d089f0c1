"""With `--lateness 2`, one antenna's sender falls 0.1 s behind, and drops nothing. 1.8 s later all three listeners
are killed, and then restart with their disks. With --hole the sender is on time, and one packet is lost instead.

docs/live.md: "The outage is a gap, with up to 0.7 s before it". Right: every frame that was heard earlier is saved.
Control: the sender stays on time.
"""

from _lags import *

PLAN = (
    [(3, 0)]
    if IS_CONTROL
    else [(3, None), (3.01, 0)]
    if "--hole" in sys.argv
    else [(3, 0), (3.01, 0.1), (4.8, 0.1), (5, 0)]
)

with Night(12, lag_of((0, 0), *PLAN), flags=["--lateness", 2]) as night:
    night.begin()
    sleep_until(night.origin + 4.8)
    killed = time.time() - night.origin
    night.kill(0, 1, 2)
    time.sleep(1)
    night.start_all()
    lost, wrong = night.flaws()
    night.judge("night", 1, night.origin)
    old = [it for it in lost if (it + 1) / FPS + night.lag(it / FPS) < killed - 0.7]
    verdict(
        (old or wrong) and f"the kill came at {killed:.2f} s, and frames at {spans(old)} are zeros",
        "only the last 0.7 s can be missing",
    )
