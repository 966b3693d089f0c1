"""A few frames of a VDIF file have a time that is too late, and 100 frames on, one is a little out of its place. That may cost
the mistimed frames, and no other. The controls have one fault each."""

from _frames import *

CASES = {"swapped": ([605, 606, 607], 200, 699, 698), "early": ([600], 256, 718, 618)}

with folder() as here:
    wrong = []
    for name, (mistimed, error, frame, place) in CASES.items():
        order = [it for it in range(COUNT) if it != frame]
        order.insert(place, frame)
        right, bad = np.arange(COUNT), np.arange(COUNT)
        bad[mistimed] += error
        assert play(here, f"{name}_order", order, right) == (0, 0), "the control failed"
        assert play(here, f"{name}_clock", range(COUNT), bad) == (0, len(mistimed)), "the control failed"
        misplaced, lost = play(here, name, order, bad)
        if misplaced or lost > len(mistimed):
            wrong.append(f"{name}: {lost} frames are zeros, and {misplaced} misplaced")
    verdict("; ".join(wrong), "only the mistimed frames are left out")
