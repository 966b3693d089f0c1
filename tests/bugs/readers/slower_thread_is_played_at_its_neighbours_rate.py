"""A sound VDIF file of ten seconds has a thread of 40 frames a second, and one of 20. The slower is played at the rate of the faster.

Right: it is refused, as docs/recordings.md says of a file that "contradicts the given rate". With --control it is the file's only thread."""

import sys

from _vdif import FRAME_SAMPLES, frame, outcome

from _harness.site import Site
from _harness.verdicts import verdict

frames = []
for second in range(10):
    for number in range(20):
        if "--control" not in sys.argv:
            frames += [frame(second, 2 * number), frame(second, 2 * number + 1)]
        frames.append(frame(second, number, thread=1))
with Site() as site:
    verdict(outcome(site, frames, thread=1, sample_rate=40 * FRAME_SAMPLES), "the rate is refused")
