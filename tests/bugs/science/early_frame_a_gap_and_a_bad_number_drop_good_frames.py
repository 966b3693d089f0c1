"""A VDIF file lacks 40 frames, has one 274 frames early, and another's number is one too high. That may cost those two, and no
other. The controls each leave one fault out."""

from _frames import *


def damage(here, name, has_gap, has_early, has_bad):
    kept, stamps = [it for it in range(COUNT) if not (has_gap and 325 <= it < 365)], np.arange(COUNT)
    if has_early:
        kept.remove(568)
        kept.insert(294, 568)
    stamps[428] += has_bad
    misplaced, lost = play(here, name, kept, stamps)
    return (misplaced or lost > 2) and f"{lost} frames are zeros, and {misplaced} misplaced"


with folder() as here:
    for name, *faults in ("no_gap", 0, 1, 1), ("no_early", 1, 0, 1), ("no_bad", 1, 1, 0):
        assert not damage(here, name, *faults), "the control failed"
    verdict(damage(here, "all", 1, 1, 1), "only the damaged frames are left out")
