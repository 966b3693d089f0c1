"""A sender's lag swings between 0.1 and 0.25 s for 5 s. Meanwhile its clock steps 0.1 s forward, and stays so.
Once the lag has gone, each packet comes 0.1 s before its timestamp, by the other antennas and by the workers' date. No route does that.
With --stated, the map also says that its route has no delay.

Right: from a second after that, at the latest, no frame is saved at a wrong time. A gap is right. Control: the clock does not step.
"""

from _lags import *

LAG = lag_of(
    (0, 0),
    (1, 0),
    (1.2, 0.15),
    (1.7, 0.25),
    (2.2, 0.12),
    (2.7, 0.24),
    (3.3, 0.14),
    (4, 0.25),
    (4.6, 0.12),
    (5.3, 0.22),
    (6, 0),
)
STATED = "0=0" if "--stated" in sys.argv else None

with Night(16, LAG, lambda second: 0.1 * (second >= 3 and not IS_CONTROL), stated=STATED) as night:
    night.begin()
    lost, wrong = night.flaws()
    is_wrong = any(it > 7 * FPS for it in wrong)
    verdict(
        is_wrong and f"frames are saved 0.1 s from their time, as good data, at {spans(wrong)}, of 16 s",
        "no frame is saved at a wrong time",
    )
