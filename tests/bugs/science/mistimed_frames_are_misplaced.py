"""K24. A VDIF file's clock is 20 frames fast, or slow, for 300 frames, with no frame lost.
Right: no frame is played at a wrong time, and all others are played."""

from _frames import *

with folder() as here:
    true = np.arange(COUNT)
    assert play(here, "control", np.delete(true, range(700, 800)), true) == (0, 0), "the control is off"
    is_off = (true >= 600) & (true < 900)
    counts = [play(here, name, true, true + error * is_off) for name, error in (("fast", 20), ("slow", -20))]
    misplaced, lost = np.max(counts, axis=0)
    verdict(
        (misplaced or lost > 300) and f"{misplaced} frames play at a wrong time, and {lost} are left out",
        "each frame is in its place, or is a gap",
    )
