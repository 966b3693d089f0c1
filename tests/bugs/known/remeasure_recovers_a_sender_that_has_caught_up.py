"""A sender drops 50 ms and goes on 150 ms behind, which is doubted. It then works that off. At 5 s the operator says that its clock is
right, and at once submits a second job.

Right: that job has every frame that was sent.
"""

from _lags import *

with Night(6, lag_of((0, 0), (1, None), (1.05, 0.15), (3, 0.15), (3.5, 0))) as night:
    night.begin()
    sleep_until(night.origin + 5)
    night.kahn("map", "--remeasure", 0)
    night.submit("again", night.routes, night.origin, night.seconds)
    require(night.flaws()[0], "nothing was doubted")
    lost, wrong = night.flaws("again")
    verdict((lost or wrong) and f"lost at {spans(lost)}, wrong at {spans(wrong)}", "every frame is read")
