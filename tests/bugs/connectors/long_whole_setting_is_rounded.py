"""A Python stage has a seed of 128 bits, as NumPy advises, as a `kahn.Setting`. Nobody changes it.

The job must use that seed, and so give what `kahn.Trial` and plain NumPy give, or be refused. The control has a seed of 64 bits.
"""

import kahn
import numpy as np
from _connectors import Site, is_control, verdict

SEED = 0x87351080E25CB0FA if is_control() else 0x87351080E25CB0FAD77A44A3BE03B491


class Dither(kahn.Stage):
    values = kahn.In(np.uint64, 1)
    out = kahn.Out(np.uint64, 1)
    seed = kahn.Setting(0, low=0)

    def __init__(self, seed):
        self.seed = seed

    def open(self):
        self.table = np.random.default_rng(self.seed).integers(0, 1000, 4, np.uint64)

    def fire(self, state, values):
        self.out.write(self.table[values])


with Site() as site:
    right = np.random.default_rng(SEED).integers(0, 1000, 4, np.uint64).tolist()
    tried = np.concatenate(kahn.Trial(Dither(SEED)).feed(values=[[0], [1], [2], [3]]).check()["out"]).tolist()
    assert tried == right
    network = kahn.Network("seeded")
    try:
        network.chain(
            network.add("numbers", "count", tokens=4),
            network.add("dither", Dither(SEED)),
            network.add("out", "sink"),
        )
        saved = site.cluster.run(network, workers=1).read("out", np.uint64).tolist()
    except (kahn.BadInput, kahn.StageError) as refusal:
        verdict("", f"it is refused: {refusal}")
    verdict(
        saved != right and f"the job saved {saved}, but NumPy and kahn.Trial give {right}",
        "the job used the seed",
    )
