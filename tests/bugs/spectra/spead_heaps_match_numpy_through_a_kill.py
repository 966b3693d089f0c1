"""spead2 makes heaps as katgpucbf's F-engines do, and the network loses, repeats and reorders their packets. The store is
S3 with etcd, and the antennas' owner is killed. The night keeps 45 of the 64 channels, across two heaps."""

import time
from fractions import Fraction

import numpy as np
import spead2
import spead2.send
from _spectra import PERIOD, Engines, Night, noise

from _harness.verdicts import verdict

ANTENNAS, HEAP_CHANNELS, BETWEEN = 3, 32, 131_072


class Spead(Engines):
    width, zero, step = Fraction(1_712_000_000, BETWEEN), int(time.time()) - 5000, 256
    values, first_channel, channels, scale = noise(64, 2 * ANTENNAS, 14, 127), 5, 45, 14
    spectra = f"""format = "spead"
bits = 8
sync_time = {zero}
heap = [{HEAP_CHANNELS}, {step}]
samples_between_spectra = {BETWEEN}"""
    loss = 0.01

    def __init__(self):
        self.items = spead2.send.ItemGroup(flavour=spead2.Flavour(4, 64, 48, 0))
        for number, name in (0x1600, "timestamp"), (0x4101, "feng_id"), (0x4103, "frequency"):
            self.items.add_item(number, name, "", shape=(), format=[("u", 48)])
        self.items.add_item(0x4300, "feng_raw", "", shape=(HEAP_CHANNELS, self.step, 2, 2), dtype=np.int8)

    def packets(self, first):
        if first % PERIOD == 0:
            for packet in spead2.send.PacketGenerator(
                self.items.get_heap(descriptors="all", data="none"), 1, 8264
            ):
                yield packet, 0, slice(0)
        for engine, channel in np.ndindex(ANTENNAS, 2):
            channel, inputs = channel * HEAP_CHANNELS, slice(2 * engine, 2 * engine + 2)
            raw = self.values[first % PERIOD :][: self.step, channel : channel + HEAP_CHANNELS, inputs]
            for item, value in zip(
                self.items.values(),
                [first * BETWEEN, engine, channel, raw.transpose(1, 0, 2, 3).copy()],
                strict=True,
            ):
                item.value = value
            heap = self.items.get_heap(descriptors="none", data="all")
            heap.repeat_pointers = True
            for number, packet in enumerate(spead2.send.PacketGenerator(heap, first + engine, 8192 + 72)):
                yield (
                    packet,
                    0,
                    (slice(self.step), slice(channel + 8 * number, channel + 8 * number + 8), inputs),
                )


with Night() as night:
    engines = Spead()
    night.use_servers()
    night.write_array(engines, ANTENNAS)
    night.start_workers()
    owner, *_ = night.listen(engines)
    night.observe(12, kill=owner)
    verdict(*night.check(engines))
