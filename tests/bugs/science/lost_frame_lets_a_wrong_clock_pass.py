"""A VDIF file's clock is 20 frames off for 300 frames, and one frame is lost as it steps. That one loss makes kahn believe the
wrong clock, and play the whole run at a wrong time as good samples. So does a clock that is a second fast, with no loss, if
its times pass the file's end. The manual says that a clock that is off for a while costs those frames.
Right: no frame is played at a wrong time. The controls have the same faults with no loss, and further from the end."""

from _frames import *

true = np.arange(COUNT)


def misplaced(here, name, first, end, error, lost=()):
    stamps = true + error * ((true >= first) & (true < end))
    return play(here, name, np.delete(true, list(lost)), stamps)[0]


with folder() as here:
    if misplaced(here, "no_loss", 600, 900, 20) or misplaced(here, "earlier", 100, 800, EACH_SECOND):
        print("the control failed")
        sys.exit(2)
    counts = [
        misplaced(here, "fast", 600, 900, 20, lost=[899]),
        misplaced(here, "slow", 600, 900, -20, lost=[600]),
        misplaced(here, "near_the_end", 700, 1400, EACH_SECOND),
    ]
    verdict(
        any(counts) and f"{counts} frames play at a wrong time", "each frame is in its place, or is a gap"
    )
