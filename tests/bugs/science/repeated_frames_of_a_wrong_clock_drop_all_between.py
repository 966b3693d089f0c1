"""Ten frames of a VDIF file are stamped 3 too early, two of them come again 200 frames later, and 3 are lost far before.
That may cost the ten, and no other. The control has only the ten."""

from _frames import *

with folder() as here:
    stamps = np.arange(COUNT)
    stamps[848:858] -= 3
    order = [*range(1052), 850, 851, *range(1052, COUNT)]
    assert play(here, "control", range(COUNT), stamps) == (0, 10), "the control failed"
    misplaced, lost = play(here, "all", [it for it in order if it not in range(498, 501)], stamps)
    verdict(
        (misplaced or lost > 10) and f"{lost} frames are zeros, and {misplaced} misplaced",
        "only the mistimed frames are left out",
    )
