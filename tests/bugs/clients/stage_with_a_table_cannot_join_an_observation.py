"""A Python stage has a table of 160 kB, far below the 4 MiB that a stage may take. `observation_network` puts its code on a command
line, and raises `OSError: Argument list too long`. Right: it gives a network. The control's table has 16 kB."""

import kahn
import numpy as np
from _clients import Site, conclude
from _stages import control
from kahn.radio import Tap, observation_network


class Scale(kahn.Stage):
    values = kahn.In(np.uint8)
    out = kahn.Out(np.float64, shape=1)

    def __init__(self, count):
        self.table = np.random.default_rng(1).random(count)

    def fire(self, state, values):
        self.out.write(self.table[values[0]])


def is_taken(count):
    with Site() as site:
        tap = Tap("scaled", "channelizer.voltages", [Scale(count)])
        try:
            observation_network(kahn.Cluster(site.store), antennas=3, seconds=1, taps=[tap])
        except OSError as error:
            print(f"{count} values: {error}")
            return False
        return True


control(is_taken(2_000))
conclude(not is_taken(20_000) and "a stage of 160 kB cannot be put into an observation", "it was taken")
