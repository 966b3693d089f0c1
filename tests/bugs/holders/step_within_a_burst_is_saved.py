"""Four antennas send in bursts of 0.2 s. One's clock is 0.1 s ahead for three seconds, and another loses a burst.

Right: those are gaps, and nothing else is.
"""

from _leads_live import FPS, spans, verdict
from _nights import require, timely_night, within

BURST = FPS // 5
LOST = range(4 * FPS, 4 * FPS + BURST)


def delay(station, second):
    frame = round(second * FPS)
    return None if station == 1 and frame in LOST else (BURST - 1 - frame % BURST) / FPS


found = timely_night(
    "night",
    listeners={station: [0, 1, 2] for station in range(4)},
    error=lambda station, second: 0.1 * (station == 0 and 2 <= second < 5),
    delay=delay,
    seconds=8,
)
require(found)
zeros, wrong = found[0]
if not wrong:
    assert zeros == within(zeros, 2, 6), spans(zeros)
    assert [found[it] for it in (1, 2, 3)] == [(list(LOST), []), ([], []), ([], [])], found
verdict(wrong and f"samples are saved out of place at {spans(wrong)}", "the fault is a gap")
