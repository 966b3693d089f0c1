"""An even sender runs short of CPU. It drops 50 ms, goes on 150 ms behind, and some seconds later works that off.
Its clock is right, and its timestamps run unbroken from the drop until it is on time again, which proves that.

Right: every frame that it sent is saved, since all came within `--lateness`. Control: it drops nothing.
"""

from _lags import *

STALL = [(2, 0), (2.05, 0.15)] if IS_CONTROL else [(2, None), (2.05, 0.15)]

with Night(12, lag_of((0, 0), *STALL, (3, 0.2), (4, 0.1), (5, 0.2), (6, 0.12), (7, 0.18), (8, 0))) as night:
    night.begin()
    lost, wrong = night.flaws()
    verdict(
        (lost or wrong) and f"frames that came within the lateness are zeros at {spans(lost)}",
        "every frame that was sent is saved",
    )
