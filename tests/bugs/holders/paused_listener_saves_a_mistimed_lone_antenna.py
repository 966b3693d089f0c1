"""A short pause of one listener gets a lone antenna's mistimed samples saved as good ones.

The antenna's clock is 3 s behind the date and the other antenna, so it should be a gap throughout, and without
the pause it is. While the listener works off its socket it skips that check, and drafts what it reads.
"""

import signal

from _leads_live import spans, until, verdict
from _nights import require, with_control


def pause(cluster, antennas, start):
    until(start + 3)
    cluster.signal(signal.SIGSTOP, 0)
    until(start + 6)
    cluster.signal(signal.SIGCONT, 0)


trial, control = with_control(
    {"act": pause},
    {},
    listeners={0: [0, 1, 2], 1: [3]},
    workers=4,
    error=lambda station, second: -3 * (station == 0),
)
require(not control[0][1])
wrong = trial[0][1]
verdict(wrong and f"samples that are 3 s out of place are saved at {spans(wrong)}", "the antenna is a gap")
