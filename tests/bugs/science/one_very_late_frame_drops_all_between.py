"""One frame of a VDIF file lies over 128 frames from its place. All times are right, so that may cost this frame, and no
other."""

from _frames import *


def moved(frame, distance):
    order = [it for it in range(COUNT) if it != frame]
    order.insert(frame + distance, frame)
    return order


with folder() as here:
    stamps = np.arange(COUNT)
    assert play(here, "near", moved(300, 100), stamps) == (0, 0), "the control failed"
    cases = {"late": moved(300, 130), "later": moved(300, 900), "early": moved(900, -400)}
    counts = {name: play(here, name, order, stamps) for name, order in cases.items()}
    verdict(
        "; ".join(
            f"{name}: {lost} frames are zeros" for name, (off, lost) in counts.items() if off or lost > 1
        ),
        "only that frame is left out",
    )
