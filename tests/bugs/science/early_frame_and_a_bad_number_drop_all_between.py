"""One frame of a VDIF file lies 500 frames early, and another's number is one too high. That may cost those two, and no
other. The controls have one fault each."""

from _frames import *

with folder() as here:
    early = [it for it in range(COUNT) if it != 900]
    early.insert(400, 900)
    right, bad = np.arange(COUNT), np.arange(COUNT)
    bad[420] += 1
    assert play(here, "early", early, right) == (0, 1), "the control failed"
    assert play(here, "bad", list(range(COUNT)), bad) == (0, 1), "the control failed"
    misplaced, lost = play(here, "both", early, bad)
    verdict(
        (misplaced or lost > 2) and f"{lost} frames are zeros, and {misplaced} misplaced",
        "only the damaged frames are left out",
    )
