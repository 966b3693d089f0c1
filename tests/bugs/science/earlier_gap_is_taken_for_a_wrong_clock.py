"""A VDIF file loses 30 frames, and 470 good frames later its clock is 20 frames off for a while. kahn takes the loss for the start of
a fast clock, and leaves out all the good frames between the two faults. If the clock is slow, it also plays the mistimed run
at its wrong time, as good samples. The manual says that a fault costs only the frames that it touches.
Right: no frame is played at a wrong time, and only the mistimed ones are left out. The controls have each fault alone."""

from _frames import *

true = np.arange(COUNT)
MISTIMED = (true >= 700) & (true < 1000)


def harm(here, name, lost, error):
    """How many frames are misplaced, and how many more are left out than are mistimed."""
    misplaced, left_out = play(here, name, np.delete(true, range(200, 200 + lost)), true + error * MISTIMED)
    return misplaced, max(0, left_out + misplaced - (int(MISTIMED.sum()) if error else 0))


with folder() as here:
    controls = [
        harm(here, "only_loss", 30, 0),
        harm(here, "only_fast", 0, 20),
        harm(here, "only_slow", 0, -20),
    ]
    if np.any(controls):
        print("the control failed")
        sys.exit(2)
    trials = [harm(here, "fast", 30, 20), harm(here, "slow", 30, -20), harm(here, "by_one", 1, 1)]
    misplaced, dropped = np.sum(trials, axis=0)
    verdict(
        np.any(trials) and f"{dropped} good frames are left out, and {misplaced} play at a wrong time",
        "each fault costs only its own frames",
    )
