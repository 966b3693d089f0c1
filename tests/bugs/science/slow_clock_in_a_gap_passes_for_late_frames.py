"""A VDIF file loses 60 frames. Ten frames later its clock is 50 slow for 20 frames, whose times then lie in that gap. Those are the very
bytes of 20 frames that came late, and of a second gap.
Right: no frame is played at a wrong time. The control loses nothing."""

from _frames import *

true = np.arange(COUNT)
stamps = true - 50 * ((true >= 770) & (true < 790))

with folder() as here:
    if play(here, "whole", true, stamps)[0]:
        print("the control failed")
        sys.exit(2)
    count = play(here, "lossy", np.delete(true, range(700, 760)), stamps)[0]
    verdict(count and f"{count} frames play at a wrong time", "each frame is in its place, or is a gap")
