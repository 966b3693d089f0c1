"""Pulses of 200 ms come in a beam of eight antennas, with a signal-to-noise ratio of about 10. Meanwhile each antenna loses a
frame in a tenth of its blocks, which costs a twentieth of that ratio.

Right: each pulse is dumped, as it is with --control, where nothing is lost. A number sets `search.threshold`."""

import sys

import numpy as np
from kahn.radio import CANDIDATE

from _harness.verdicts import verdict
from products._sky import Desk, Sky, scattered

ANTENNAS, RATE, BLOCK, BLOCKS, HEADER_BYTES = 8, 2.5e6, 262_144, 120, 4096
threshold = next((word for word in sys.argv[1:] if not word.startswith("-")), 8)

with Desk() as desk:
    sky = Sky(scattered(ANTENNAS, 60), [], channels=256)
    times = 1.5 + 2.01 * np.arange(5)
    pulses = [sky.pulse(*sky.zenith(), time, 50, 0.2, 0.0018) for time in times]
    recordings = sky.record(desk.dir / "in", BLOCKS * BLOCK, pulses=pulses)
    is_lost = np.random.default_rng(1).random((ANTENNAS, BLOCKS)) < 0.1 * ("--control" not in sys.argv)
    for path, blocks in zip(recordings, is_lost):
        np.memmap(path, np.int8, "r+", HEADER_BYTES).reshape(BLOCKS, -1)[blocks, 8000:16_000] = 0
    top = f"search.threshold = {threshold}"
    desk.observe("night", sky.array_file(desk.dir / "array.toml", recordings, top=top))
    candidates, verdicts = desk.sink("night", "candidates", CANDIDATE), desk.sink("night", "verdicts", "u1")

found = candidates[candidates["confirmed"] > 0]
print("pulses at", found["time"].round(1), "s have ratios of", found["snr"].round(1))
missed = sum(not verdicts[int(time * RATE / BLOCK)] for time in times)
verdict(missed and f"{missed} of {len(times)} pulses are not dumped", "every pulse is dumped")
