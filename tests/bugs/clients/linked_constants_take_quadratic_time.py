"""A stage has a list of 1,000 antennas of its own class, each of which refers to their array. Every new instance sums each antenna with all that it
leads to, which takes many seconds: at submitting, and at each start, move and recovery.

Right: the job takes at most 8 s more than the control, in which the antennas don't refer to the array. On df82f81 both take 2 s."""

from _clients import Site, conclude
from _stages import control, run

STAGE = """
import kahn
import numpy as np


class Antenna:
    def __init__(self, number, array):
        self.delay, self.array = 2 * number, array


class Array:
    def __init__(self, count):
        self.antennas = [Antenna(number, PARENT) for number in range(count)]


class Delay(kahn.Stage):
    values = kahn.In(np.uint64)
    result = kahn.Out(np.uint64, shape=1)

    def __init__(self):
        self.array = Array(1000)

    def fire(self, state, values):
        self.result.write(self.array.antennas[values[0]].delay)
"""

RIGHT = 0, list(range(0, 200, 2))
with Site() as site:
    *outcome, usual = run(site, "control", STAGE.replace("PARENT", "None"))
    control(tuple(outcome) == RIGHT)
    *outcome, seconds = run(site, "linked", STAGE.replace("PARENT", "self"))
is_wrong = tuple(outcome) != RIGHT or seconds > usual + 8
conclude(is_wrong and f"100 firings took {seconds:.0f} s, against {usual:.0f} s", "it was as quick")
