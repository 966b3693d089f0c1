"""An antenna whose packets take 0.22 s longer than the others' jumps 0.3 s ahead for three seconds.

That looks like a quicker route, so its samples are saved out of place. The control has no slow route.
"""

from _leads_live import spans, verdict
from _nights import require, with_control

trial, control = with_control(
    {"delay": lambda station, second: 0.22 * (station == 0)},
    {},
    listeners={station: [0, 1, 2] for station in range(4)},
    error=lambda station, second: 0.3 * (station == 0 and 3 <= second < 6),
)
require(not any(trial[1]) and not any(control[1]))
wrong = trial[0][1]
verdict(wrong and f"samples are saved out of place at {spans(wrong)}", "the fault is a gap")
