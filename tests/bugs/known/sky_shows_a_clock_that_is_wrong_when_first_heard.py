"""Five antennas see a common source. One's clock is 0.2 s slow when it is first heard, 3 s before the night, and is set right at 6 s.

Right: its fringe is found at the wrong time, so nothing is saved wrong after the night's first 3 s, and it is heard once it is right.
"""

import _skies
from _lags import *

from antennas import _nights

_nights.samples = _skies.heard

with Night(9, lambda second: 0, lambda second: -0.2 * (second < 6)) as night:
    night.begin()
    lost, wrong = night.flaws()
    verdict(
        (any(it > 3 * FPS for it in wrong) or any(it > 6.5 * FPS for it in lost))
        and f"frames are saved wrong at {spans(wrong)}, and are zeros at {spans(lost)}",
        "the wrong clock is found",
    )
