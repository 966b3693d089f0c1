"""With `--lateness 2`, one antenna's route gets 0.1 s slower, and drops nothing. The listeners hear 1.5 s of unbroken
timestamps at the new delay. Then they restart, with their disks.

Right: the antenna is saved again once they are back. Control: they restart 4 s after the change.
"""

from _lags import *

RESTART = 6 if IS_CONTROL else 3.5

with Night(14, lag_of((2, 0), (2.01, 0.1)), flags=["--lateness", 2]) as night:
    night.begin()
    sleep_until(night.origin + RESTART)
    night.kill(0, 1, 2)
    night.start_all()
    lost, wrong = night.flaws()
    is_wrong = wrong or any(it > 11 * FPS for it in lost)
    verdict(
        is_wrong and f"an antenna whose clock is right is zeros at {spans(lost)}, of 14 s",
        "the antenna is heard again",
    )
