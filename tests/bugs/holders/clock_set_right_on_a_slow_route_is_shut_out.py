"""An antenna whose packets take 0.15 s longer than the others' is lost for good when its clock is set right.

Its clock is 0.2 s ahead for three seconds. Coming back looks like a step back, since the route alone leaves it
0.1 s behind the others and the date. Every later frame is right and well within the lateness, and is refused.
"""

from _leads_live import spans, verdict
from _nights import bad, require, with_control, within

trial, control = with_control(
    {"delay": lambda station, second: 0.15 * (station == 0)},
    {},
    listeners={station: [0, 1, 2] for station in range(4)},
    error=lambda station, second: 0.2 * (station == 0 and 2 <= second < 5),
)
require(not within(bad(control[0]), 6, 14))
lost = within(bad(trial[0]), 6, 14)
verdict(
    lost and f"right frames that all listeners heard in time are lost at {spans(lost)}", "they are kept again"
)
