"""A sender is short of CPU when it is first heard. Its lag swings between 40 and 200 ms, and it drops nothing.
It then stays 120 ms behind for a while, drops that backlog, and is on time for the rest of the night. Its clock is always right.

Right: every frame that it sent is saved. All came within `--lateness`, and the later ones together with the other antennas'.
Control: it works its backlog off, and drops nothing.
"""

from _lags import *

SWINGS = [(-3, 0.04), (-2.6, 0.2), (-2.2, 0.12)]
RECOVERY = [(3, 0.12), (3.3, 0)] if IS_CONTROL else [(3, None), (3.12, 0)]

with Night(12, lag_of(*SWINGS, *RECOVERY)) as night:
    night.begin()
    lost, wrong = night.flaws()
    verdict(
        (lost or wrong) and f"frames that came on time are zeros at {spans(lost)}, of 12 s",
        "every frame that was sent is saved",
    )
