"""If the workers' date is a second fast, an antenna whose clock jumps a second ahead of all others is believed.

Its samples are saved a second out of place, and once its clock is right again it is refused for good.
Here the antennas run a second behind the machine, which is the same to the workers.
"""

from _leads_live import spans, verdict
from _nights import require, with_control, within

trial, control = with_control(
    {"date_ahead": 1},
    {},
    listeners={station: [0, 1, 2] for station in range(4)},
    error=lambda station, second: int(station == 0 and 3 <= second < 7),
)
require(not control[0][1] and not within(control[0][0], 9, 14))
wrong, lost = trial[0][1], within(trial[0][0], 9, 14)
verdict(
    (wrong or lost) and f"wrong samples are saved at {spans(wrong)}, and right ones lost at {spans(lost)}",
    "the fault is a gap of its own length",
)
