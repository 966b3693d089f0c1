"""A night that was begun with no --start is mended by the same command, and gains a tap. Another --start is still refused."""

import struct
import time
from fractions import Fraction

from _spectra import Engines, Night

from _harness.verdicts import conclude
from _harness.waits import until


class Board(Engines):
    width, zero, step, channels, loss = Fraction(196_000_000, 4 * 8192), int(time.time()), 32, 16, 0
    spectra = 'format = "snap2"\nbits = 4'

    def packets(self, first):
        for count in range(first, first + self.step):
            yield struct.pack(">QLHHHHLLL", count, self.zero, 4, 4, 16, 16, 0, 0, 0) + bytes(range(64)), 0, ()


with Night() as night:
    night.write_array(Board, 2)
    night.start_workers(3)
    night.listen(Board())
    observe = "observe", "--array", "array.toml", "--name", "night", "--submit"
    night.call(*observe)
    until(lambda: night.saved("night", "beam_0"), 60, "the night saves")
    night.write_array(Board, 2, more='taps = [{ name = "sent", from = "unpacker_0.sent" }]')
    moved = night.call(*observe, "--mend", "--start", "2040-01-01T00:00:00Z", check=False)
    mend = night.call(*observe, "--mend", check=False)
    if not mend.returncode:
        until(lambda: night.saved("night", "sent_0"), 60, "the tap saves")
    conclude(mend.returncode or moved.returncode != 2, f"{mend.said}; {moved.said}", "the tap saves")
