"""A VDIF file's clock is 17 frames fast for 178 frames, and comes back. 52 good frames later, 33 are lost. The search for the clock's
return steps over both, sees no way back, and so plays the run at its wrong time as good samples.
Right: no frame is played at a wrong time. The control has the loss further off."""

from _frames import *

true = np.arange(COUNT)
stamps = true + 17 * ((true >= 840) & (true < 1018))


def misplaced(here, name, gap):
    return play(here, name, np.delete(true, range(gap, gap + 33)), stamps)[0]


with folder() as here:
    if misplaced(here, "far_off", 1200):
        print("the control failed")
        sys.exit(2)
    count = misplaced(here, "near", 1070)
    verdict(count and f"{count} frames play at a wrong time", "each frame is in its place, or is a gap")
