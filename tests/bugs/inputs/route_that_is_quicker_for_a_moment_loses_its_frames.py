"""Antenna 0 sends every frame, with the right time, to three listeners. Its route takes 0.1 s. Now and then ten frames in a row take a route
with no delay, and so overtake fifty others, which all come as usual.

Right: every frame is saved, since "repeats and reordering cost nothing". With --control, those ten frames come 0.1 s late instead."""

import sys

from _uneven import night, spans

from _harness.verdicts import verdict

OTHER = 0.2 if "--control" in sys.argv else 0

lost, said = night(6, lambda station, index: [OTHER if station == 0 and 333 <= index % 700 < 343 else 0.1])
print(*said[:1])
verdict(lost and f"{len(lost)} frames that came in time are zeros: {spans(lost)}", "every frame is saved")
