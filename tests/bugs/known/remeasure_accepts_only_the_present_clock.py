"""An antenna's clock is 60 ms slow from 1 s to 3 s. At 5 s its route drops 0.1 s, and returns 60 ms slower, which looks the same.
At 8 s the operator says that its clock is right, and at once submits a second job.

Right: that job has every frame since the route changed and none of the slow clock's, and its `gap` events give just its zeros.
The first job keeps its gap.
"""

from _lags import *

with Night(10, lag_of((0, 0), (5, None), (5.1, 0.06)), lambda second: -0.06 * (1 <= second < 3)) as night:
    night.begin()
    sleep_until(night.origin + 8)
    night.kahn("map", "--remeasure", 0)
    night.submit("again", night.routes, night.origin, night.seconds)
    first, _ = night.flaws()
    lost, wrong = night.flaws("again")
    lost = [it for it in lost if it >= 5 * FPS]

    def told():
        gaps = [it["ranges"].get("antenna_0", []) for it in night.events("again") if it["event"] == "gap"]
        return sorted(
            frame for ranges in gaps for low, high in ranges for frame in range(low // FRAME, high // FRAME)
        )

    zeros, _ = night.judge("again", 0, night.origin)
    require(6 * FPS in first, "the route was not doubted")
    verdict(
        (lost or wrong or not comes_true(lambda: told() == zeros, 15, 0.5))
        and f"lost at {spans(lost)}, wrong at {spans(wrong)}; zeros at {spans(zeros)}, and gaps at {spans(told())}",
        "just the right frames are read",
    )
