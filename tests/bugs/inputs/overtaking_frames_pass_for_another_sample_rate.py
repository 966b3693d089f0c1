"""Antenna 0 sends every frame, with the right time and rate, to three listeners. Its route takes 25 ms, but every 25th packet takes a short
cut and overtakes twelve others, as with netem's `delay 25ms reorder 100% gap 25`. The first frame of each second is one of those.

Right: every frame is saved, since "repeats and reordering cost nothing". With --control, as many frames overtake, but none at a second's start."""

import sys

from _harness.verdicts import verdict
from _uneven import night, spans

FIRST = 20 if "--control" in sys.argv else 0

lost, said = night(10, lambda station, index: [0 if station == 0 and index % 25 == FIRST else 0.025])
print(*said[:1])
verdict(lost and f"{len(lost)} frames that came in time are zeros: {spans(lost)}", "every frame is saved")
