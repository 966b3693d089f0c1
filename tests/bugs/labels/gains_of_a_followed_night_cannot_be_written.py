"""`follow --free` makes a night's products and frees the store, so the night's gains are left only in its `raw/`.
`kahn-products gains` is then run on that directory, as for the next night.

Right: the file has every integration, with the sky's gains. With --control the directory is that of `kahn export --free`."""

import sys

import numpy as np
from pyuvdata import UVCal

from _harness.verdicts import verdict
from products._sky import Desk, Sky, scattered

ANTENNAS, BLOCKS, INTEGRATIONS = 6, 4, 8
gains = np.exp(2j * np.pi * np.random.default_rng(3).random(ANTENNAS))

with Desk() as desk:
    sky = Sky(scattered(ANTENNAS, 60), [], gains=gains)
    ra, dec = sky.zenith()
    sky.sources = [(ra + 5, dec + 3, 0.5)]
    recordings = sky.record(desk.dir / "in", INTEGRATIONS * BLOCKS * 65_536)
    desk.observe("night", sky.array_file(desk.dir / "night.toml", recordings), "--integration", BLOCKS)
    if "--control" in sys.argv:
        desk.kahn("export", "night", "results/raw", "--free")
    else:
        desk.products("follow", "night", "results", "--every", 0.4, "--free")
    held = (desk.dir / "results/raw/gains.bin").stat().st_size // (ANTENNAS * 64 * 8)
    done = desk.products("gains", "results/raw", "night.calfits", check=False)
    if done.returncode:
        verdict(
            f"`raw/` has {held} integrations' gains, and `gains` exits {done.returncode}: {done.said}", ""
        )
    table = UVCal.from_file(desk.dir / "night.calfits")

ratios = table.gain_array[:, 1:, -1, 0].conj() / gains[:, None]
error = np.median(abs(ratios / ratios[0] - 1))
verdict(
    (table.Ntimes != INTEGRATIONS or error > 0.1) and f"it has {table.Ntimes} times, and is {error:.0%} off",
    f"the file has all {INTEGRATIONS} integrations, and is {error:.0%} off",
)
