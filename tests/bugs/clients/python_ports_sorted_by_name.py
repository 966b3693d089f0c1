"""A Python stage declares the inputs `signal` and `background`, and subtracts one from the other; another declares the
outputs `low` and `high`. Arguments of `fire` and numbers of ports must follow the order of declaration."""

import kahn
import numpy as np
from _clients import KAHN, Site, conclude


class Subtract(kahn.Stage):
    signal = kahn.In(np.uint64)
    background = kahn.In(np.uint64)
    difference = kahn.Out(np.int64, shape=1)

    def fire(self, state, signal, background):
        self.difference.write(int(signal[0]) - int(background[0]))


class SubtractInAlphabet(kahn.Stage):
    signal = kahn.In(np.uint64)
    sky = kahn.In(np.uint64)
    difference = kahn.Out(np.int64, shape=1)

    def fire(self, state, signal, sky):
        self.difference.write(int(signal[0]) - int(sky[0]))


class Split(kahn.Stage):
    values = kahn.In(np.uint64)
    low = kahn.Out(np.uint64)
    high = kahn.Out(np.uint64)

    def fire(self, state, values):
        (self.low if values[0] < 2 else self.high).write(values)


def run(network):
    with Site() as site:
        return kahn.Cluster(site.store, binary=KAHN).run(network, workers=1).read("out", np.int64).tolist()


def subtract(stage, second):
    network = kahn.Network("job")
    network.chain(network.add("subtract", stage), network.add("out", "sink"))
    network.connect(network.add("tens", "count", tokens=3, start=10, step=0), "subtract.signal")
    network.connect(network.add("threes", "count", tokens=3, start=3, step=0), f"subtract.{second}")
    saved = run(network)
    print(f"signal - {second}, connected by name, with 10 and 3: {saved}")
    return saved != [7, 7, 7]


def split():
    network = kahn.Network("job")
    network.chain(
        network.add("numbers", "count", tokens=4), network.add("split", Split()), network.add("out", "sink")
    )
    network.connect("split.1", network.add("rest", "sink"))
    saved = run(network)
    print(f"port 0, which is declared as `low`, gave {saved}")
    return saved != [0, 1]


def is_wrong(case, *arguments):
    try:
        return case(*arguments)
    except kahn.BadInput as error:
        print("refused:", error)
        return False


assert not subtract(SubtractInAlphabet(), "sky"), "the control failed"
wrong = ["`fire` got its inputs swapped"] * is_wrong(subtract, Subtract(), "background")
wrong += ["the outputs are renumbered"] * is_wrong(split)
conclude(" and ".join(wrong), "ports keep their order")
