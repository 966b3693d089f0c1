"""The phases of seven antennas of twelve jump for good, as when their receiver restarts. Until new gains apply, the beam
has a strong lobe over 15 degrees from where it points, and a bright pulse comes from there.

Right: `calibrated` is 0, since the gains that it was seen with never have weight again. With --control nothing jumps, and
the pulse is in the beam."""

import csv
import sys

import numpy as np

from _harness.verdicts import verdict
from products._sky import CHUNK, LIGHT, Desk, Sky, scattered

ANTENNAS, SOUND, BLOCKS, JUMP_AT, TIME = 12, 5, 24, 3, 2.1
SAMPLES, is_control = BLOCKS * 65_536, "--control" in sys.argv
random, positions = np.random.default_rng(4), scattered(ANTENNAS, 60)

with Desk() as desk:
    sky = Sky(positions, [], gains=np.exp(2j * np.pi * random.random(ANTENNAS)))
    ra, dec = sky.zenith()
    sky.sources = [(ra + 5, dec + 13, 0.3)]
    jumps = np.exp(1j * random.uniform(1, 2 * np.pi - 1, ANTENNAS) * (np.arange(ANTENNAS) >= SOUND))
    places = np.arange(dec - 45, dec - 15, 0.1)
    offsets = sky.direction(ra, places, TIME) - sky.direction(ra, dec, TIME)
    lobes = abs(np.exp(2j * np.pi * offsets @ positions.T * sky.centre / LIGHT) @ jumps) ** 2
    true_dec = dec if is_control else places[lobes.argmax()]
    steady = sky.chunks

    def chunks(count, **more):
        for number, samples in enumerate(steady(count, **more)):
            has_jumped = number * CHUNK >= JUMP_AT * SAMPLES and not is_control
            yield samples * jumps[:, None] if has_jumped else samples

    sky.chunks = chunks
    recordings = sky.record(desk.dir / "in", 8 * SAMPLES, pulses=[sky.pulse(ra, true_dec, TIME, 40, 0.02, 4)])
    desk.observe("night", sky.array_file(desk.dir / "night.toml", recordings), "--integration", BLOCKS)
    desk.products("dawn", "night", "out")
    rows = [row for row in csv.DictReader(open(desk.dir / "out/candidates.csv")) if row["confirmed"] != "0"]

assert rows and (not is_control or rows[0]["calibrated"] == "1"), (
    "the pulse was not found, or the control failed"
)
verdict(
    not is_control
    and any(row["calibrated"] == "1" for row in rows)
    and f"a pulse from dec {true_dec:.1f} is `calibrated` in the beam at {dec}, with {ANTENNAS - SOUND} of its "
    f"{ANTENNAS} antennas out of phase",
    f"`calibrated` is {[row['calibrated'] for row in rows]}",
)
