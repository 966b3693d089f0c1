"""One frame of a VDIF file has a wrong number, and the next is lost. Much later, one more is lost. That may cost the
damaged frame, and no other."""

from _frames import *


def without(*lost):
    return [it for it in range(COUNT) if it not in lost]


with folder() as here:
    stamps = np.arange(COUNT)
    stamps[301] -= 1
    assert play(here, "first", without(302), stamps) == (0, 1), "the control failed"
    assert play(here, "second", without(1300), stamps) == (0, 1), "the control failed"
    misplaced, lost = play(here, "both", without(302, 1300), stamps)
    verdict(
        (misplaced or lost > 1) and f"{lost} frames are zeros, and {misplaced} misplaced",
        "only the damaged frame is left out",
    )
