"""A listener drops a good antenna all night, if the only other that it hears is a second ahead and began first.

It takes the wrong one for a lone antenna that disagrees with the date, and throws away the frames of both.
The good one agrees with the date and with all other antennas, and is within the lateness of 2 s of the wrong one.
"""

from _leads_live import spans, verdict
from _nights import bad, begins_last, require, with_control

trial, control = with_control(
    begins_last(1),
    begins_last(0),
    listeners={0: [0, 1, 2], 1: [0, 1, 2], 2: [3], 3: [3]},
    workers=4,
    flags=["--lateness", "2"],
    error=lambda station, second: int(station == 0),
)
require(not any(control[1]))
lost = bad(trial[1])
verdict(lost and f"the good antenna is lost at {spans(lost)}", "the good antenna is whole")
