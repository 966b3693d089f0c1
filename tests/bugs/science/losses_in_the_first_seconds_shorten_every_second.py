"""A VDIF file of ten seconds states no rate, and lacks the last frame of each of its first three seconds. The other seven
are whole. Each frame must be played at its own time, or the file must be refused; with `sample_rate`, it must be played."""

from _unstated_rate import *

with folder() as here:
    assert misplaced(here, "two", 2) == 0, "the control failed"
    count = misplaced(here, "three", 3)
    is_refused = misplaced(here, "stated", 3, sample_rate=EACH_SECOND * BYTES // 2) != 0
    verdict(
        count and f"{count} frames play at a wrong time" or is_refused and "the true rate is refused",
        "each frame is in its place",
    )
