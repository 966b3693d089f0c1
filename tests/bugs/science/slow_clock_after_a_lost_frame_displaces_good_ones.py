"""A VDIF file loses one frame, and a little later its clock is slow for 20 frames and comes back. kahn takes the good frames
behind the loss for the mistimed ones, leaves them out, and plays the slow run in their places as good samples.
The manual says that the frames that really have that time keep their places.
Right: no frame is played at a wrong time, and only the mistimed ones are left out. The controls lack the loss, or have it further off."""

from _frames import *

true = np.arange(COUNT)


def harm(here, name, lost, error):
    """How many frames are misplaced, and how many more are left out than are mistimed."""
    stamps = true + error * ((true >= 700) & (true < 720))
    misplaced, left_out = play(here, name, np.delete(true, lost), stamps)
    return misplaced, max(0, misplaced + left_out - 20)


with folder() as here:
    if np.any([harm(here, "no_loss", [], -100), harm(here, "far_off", [300], -100)]):
        print("the control failed")
        sys.exit(2)
    trials = [
        harm(here, "by_100", [600], -100),
        harm(here, "by_20", [683], -20),
        harm(here, "by_5", [696], -5),
    ]
    misplaced, dropped = np.sum(trials, axis=0)
    verdict(
        np.any(trials) and f"{misplaced} frames play at a wrong time, and {dropped} good ones are left out",
        "each fault costs only its own frames",
    )
