"""A VDIF file loses 30 frames, and 470 good frames later its clock steps back by 20 for good.
Right: the good frames between the two are played. The control has the loss alone."""

from _frames import *

with folder() as here:
    true = np.arange(COUNT)
    kept, stamps = np.delete(true, range(200, 230)), true - 20 * (true >= 700)
    assert play(here, "control", kept, true) == (0, 0), "the control is off"
    _, alone = play(here, "step", true, stamps)
    _, both = play(here, "both", kept, stamps)
    verdict(both > alone and f"{both - alone} good frames are left out", "the loss costs only its own frames")
