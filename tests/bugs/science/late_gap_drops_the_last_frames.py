"""K24. A VDIF file lacks 100 frames just before its last 5. Right: good frames are played."""

from _frames import *

with folder() as here:
    true = np.arange(COUNT)
    assert play(here, "control", np.delete(true, range(700, 800)), true) == (0, 0), "the control is off"
    _, lost = play(here, "late-gap", np.delete(true, range(COUNT - 105, COUNT - 5)), true)
    verdict(lost and f"{lost} good frames are left out", "each frame is in its place")
