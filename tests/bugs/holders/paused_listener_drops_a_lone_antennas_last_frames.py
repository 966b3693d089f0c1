"""Listeners of one antenna drop right frames from their sockets, if it falls silent while they are paused.

They read its last frames late, so its clock seems to be behind the date, and no newer frame corrects that.
In the control the antenna is silent for as long, and nothing is paused.
"""

import signal

from _leads_live import spans, until, verdict
from _nights import bad, require, with_control, within

SILENT_FROM, SILENT_UNTIL = 3.3, 10


def pause(cluster, antennas, start):
    until(start + 3)
    cluster.signal(signal.SIGSTOP, 0, 1, 2)
    until(start + 5)
    cluster.signal(signal.SIGCONT, 0, 1, 2)


trial, control = with_control(
    {"act": pause},
    {},
    listeners={0: [0, 1, 2], 1: [3]},
    workers=4,
    delay=lambda station, second: None if station == 0 and SILENT_FROM <= second < SILENT_UNTIL else 0,
)
require(not within(bad(control[0]), 0, SILENT_FROM))
lost = within(bad(trial[0]), 0, SILENT_FROM)
verdict(lost and f"frames that three listeners heard are lost at {spans(lost)}", "every frame is kept")
