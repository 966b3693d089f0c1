"""A VDIF file lacks 20 frames, and has every 50th twice, as a mirrored port can leave it. All times are right, so every
frame that is in the file must be played in its place."""

from _frames import *

GAP = range(200, 220)


def frames(gap, repeats):
    return [it for it in range(COUNT) if it not in gap for _ in range(1 + (repeats and it % 50 == 0))]


with folder() as here:
    stamps = np.arange(COUNT)
    assert play(here, "gap", frames(GAP, False), stamps) == (0, 0), "the control failed"
    assert play(here, "repeats", frames((), True), stamps) == (0, 0), "the control failed"
    misplaced, lost = play(here, "both", frames(GAP, True), stamps)
    verdict(
        (misplaced or lost) and f"{lost} good frames are zeros, and {misplaced} misplaced",
        "each frame is in its place",
    )
