"""A VDIF file states no rate, and lacks the last frame of every second. Right: each frame is played at its own time, or the file is refused."""

from _unstated_rate import *

with folder() as here:
    assert misplaced(here, "whole", 0) == 0, "the control failed"
    count = misplaced(here, "every", SECONDS)
    verdict(count and f"{count} frames play at a wrong time", "no frame is out of its place")
