"""Two SNAP2 boards send each packet once, with half of their channels to each of two multicast groups. The night keeps an
odd number of channels from an odd one on, of some of the inputs. A listener is killed."""

import struct
import subprocess
import time
from fractions import Fraction

from _spectra import PERIOD, Engines, Night, nibbles, noise

from _harness.verdicts import verdict

BOARD, PART = 18, 16


class Snap2(Engines):
    # A quarter of OVRO-LWA's rate, which Python can send.
    width, zero, step = Fraction(196_000_000, 4 * 8192), int(time.time()) - 777, 32
    values, first_channel, channels, scale = noise(2 * PART, 2 * BOARD, 2.2, 7), 1, 29, 90
    spectra = 'format = "snap2"\nbits = 4\ngroups = 2'
    loss = 0.0001

    def __init__(self):
        parts = nibbles(self.values).reshape(PERIOD, 2, PART, 2, BOARD).transpose(0, 1, 3, 2, 4)
        self.payloads = [[[it.tobytes() for it in part] for part in spectrum] for spectrum in parts]

    def packets(self, first):
        for at in range(self.step):
            for part, board in (0, 0), (0, 1), (1, 0), (1, 1):
                channel, signal = part * PART, board * BOARD
                fields = first + at, self.zero, BOARD, 2 * BOARD, PART, 2 * PART, part, channel, signal
                packet = (
                    struct.pack(">QLHHHHLLL", *fields) + self.payloads[(first + at) % PERIOD][part][board]
                )
                yield packet, part, (at, slice(channel, channel + PART), slice(signal, signal + BOARD))


links = subprocess.check_output(["ip", "-o", "link", "show", "up"]).splitlines()
assert len(links) == 1, "run it in a network namespace of its own, so that no packet can leave"
with Night() as night:
    engines = Snap2()
    night.write_array(engines, 11, ', group = "239.7.0.255:7148"')
    night.start_workers()
    owner, *_ = night.listen(engines, groups=lambda part: [(["239.7.0.255", "239.7.1.0"][part], 7148)])
    night.observe(10, kill=owner)
    verdict(*night.check(engines))
