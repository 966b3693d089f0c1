"""A VDIF file of ten seconds has 40 frames in each, and its recorder flags the first of each second as invalid. It is given twice
its true rate, so every frame but those that begin a second would be played at a wrong time.

Right: it is refused, as docs/recordings.md says of a file that "contradicts the given rate". With --control the second frames are flagged."""

import sys

from _vdif import FRAME_SAMPLES, frame, outcome

from _harness.site import Site
from _harness.verdicts import verdict

flagged = int("--control" in sys.argv)
frames = [frame(second, number, invalid=number == flagged) for second in range(10) for number in range(40)]
with Site() as site:
    verdict(outcome(site, frames, sample_rate=80 * FRAME_SAMPLES), "the rate is refused")
