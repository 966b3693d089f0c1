"""Plays the F-engines of `array.toml` with spead2, on this machine only: noise, of which a fifth is common to all inputs.

kahn worker --listen 127.0.0.1:7401 --disk disk1 &    # and two more
python f_engines.py &
kahn map --array array.toml
kahn observe --array array.toml --name heaps --seconds 5 --submit
"""

import itertools
import time
import tomllib
from pathlib import Path

import numpy as np
import spead2
import spead2.send

array = tomllib.loads(Path(__file__).with_name("array.toml").read_text())
spectra, engines = array["spectra"], len(array["antennas"])
shape = (
    *spectra["heap"],
    2,
    2,
)  # Channel, spectrum, polarisation, and real or imaginary.
seconds = shape[1] / spectra["channel_width"]

items = spead2.send.ItemGroup(flavour=spead2.Flavour(4, 64, 48, 0))
for number, name in (0x1600, "timestamp"), (0x4101, "feng_id"), (0x4103, "frequency"):
    items.add_item(number, name, "", shape=(), format=[("u", 48)])
items.add_item(0x4300, "feng_raw", "", shape=shape, dtype=np.int8)
items["frequency"].value = spectra["first_channel"]

group, port = array["input"]["group"].split(":")
config = spead2.send.StreamConfig(max_packet_size=8192 + 72)
stream = spead2.send.UdpStream(
    spead2.ThreadPool(),
    [(group, int(port))],
    config,
    ttl=1,
    interface_address="127.0.0.1",
)

random = np.random.default_rng()
own, common = (
    random.normal(size=(50, engines, *shape)),
    random.normal(size=(50, 1, *shape[:2], 1, 2)),
)
noise = (14 * own + 7 * common).round().astype(np.int8)
for heap_number in itertools.count(int((time.time() - spectra["sync_time"]) / seconds)):
    time.sleep(max(0, spectra["sync_time"] + (heap_number + 1) * seconds - time.time()))
    # A timestamp has 48 bits.
    items["timestamp"].value = (
        heap_number * shape[1] * spectra["samples_between_spectra"] % 2**48
    )
    for engine, values in enumerate(noise[heap_number % len(noise)]):
        items["feng_id"].value, items["feng_raw"].value = engine, values
        heap = items.get_heap(descriptors="none", data="all")
        heap.repeat_pointers = True
        stream.send_heap(heap)
