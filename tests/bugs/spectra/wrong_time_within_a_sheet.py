"""One packet in 1,499 has a time that is off by a few spectra, and so mostly within the milliseconds that are gathered into one
frame. The packet whose time it has also comes. Its values must not be taken in that one's place."""

import json
import random
import sys
from fractions import Fraction

import numpy as np
from _spectra import BLOCK, PERIOD, Night, Noisy

from _harness.verdicts import conclude


class Stray(Noisy):
    loss = 0

    def stamp(self, count):
        is_wrong = count % 1499 == 0 and "--control" not in sys.argv
        return count + is_wrong * random.Random(count).choice([-8, -2, -1, 1, 2, 8])

    def fates(self, first):
        """Nothing else goes wrong: a listener that missed the right packet could not tell."""
        return [(0.5, *packet) for packet in self.packets(first)]


with Night() as night:
    engines = Stray()
    night.write_array(engines, 2, more='taps = [{ name = "sent", from = "unpacker_0.sent" }]')
    night.start_workers()
    night.listen(engines)
    night.observe(12)
    start = json.loads((night.dir / "out/manifest.bin").read_text())["site"]["start"]
    first = round((Fraction(start) - engines.zero) * engines.width)
    blocks = np.fromfile(night.dir / "out/sent_0.bin", "i1").reshape(-1, engines.channels, BLOCK, 2)
    taken = blocks.transpose(0, 2, 1, 3).reshape(-1, engines.channels, 2)
    sent = engines.values[(first + np.arange(len(taken))) % PERIOD, : engines.channels, 0]
    is_gap = ~taken.any(axis=(1, 2))
    wrong = np.count_nonzero((taken != sent).any(axis=(1, 2)) & ~is_gap)
    said = f"of {len(taken)} spectra, {wrong} are wrong and {is_gap.sum()} are gaps"
    conclude(wrong or is_gap.mean() > 0.05, said, said)
