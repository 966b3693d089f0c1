"""A link fails. One antenna's packets are lost for 0.1 s, and then come by a route that is 60 ms slower.
Seven seconds later the operator accepts the new delay, with `kahn map --remeasure 0`.

Packets cannot tell this from a step of its clock, so the night may doubt them. But they were heard, and are now known to be right.
Right: the night has them, or else a job that is submitted afterwards. Control: the route changes without a loss.
"""

from _lags import *

CHANGE = [(2, 0), (2.01, 0.06)] if IS_CONTROL else [(2, None), (2.1, 0.06)]

with Night(12, lag_of((0, 0), *CHANGE)) as night:
    night.begin()
    sleep_until(night.origin + 9)
    night.kahn("map", "--remeasure", 0, check=False)
    lost, wrong = night.flaws()
    if lost:
        night.submit("again", night.routes, night.origin, night.seconds)
        lost, wrong = night.flaws("again")
    verdict(
        (lost or wrong) and f"no job can read the frames at {spans(lost)}, though their delay was accepted",
        "every frame that came is saved",
    )
