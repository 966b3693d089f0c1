"""Antennas are named `Süd` and `Söd`. The UVH5 file keeps those names, and the calfits file calls both `S?d`, so pyuvdata cannot match them.

Right: both files give the antennas the same, distinct names, or the array is refused. With --control they are `Sud` and `Sod`."""

import sys

from astropy.io import fits

from _harness.verdicts import verdict
from products._sky import Desk, Sky, read_uvh5, scattered

NAMES = ["Sud", "Sod", "A", "B"] if "--control" in sys.argv else ["Süd", "Söd", "A", "B"]

with Desk() as desk:
    sky = Sky(scattered(4, 60), [])
    ra, dec = sky.zenith()
    sky.sources = [(ra + 5, dec + 3, 0.5)]
    array = sky.array_file(
        desk.dir / "array.toml",
        sky.record(desk.dir / "in", 48 * 65_536),
        each=[f'name = "{it}"' for it in NAMES],
    )
    if (
        desk.kahn(
            "observe", "--array", array, "--integration", 16, "--workers", 1, "--threads", 2, check=False
        ).returncode
        == 2
    ):
        verdict(None, "the names are refused")
    desk.products("uvh5", "observation", "night.uvh5")
    done = desk.products("gains", "observation", "night.calfits", check=False)
    if done.returncode == 2:
        verdict(None, "the names are refused")
    in_data = [str(it) for it in read_uvh5(desk.dir / "night.uvh5").telescope.antenna_names]
    in_gains = [str(it) for it in fits.getdata(desk.dir / "night.calfits", "ANTENNAS")["ANTNAME"]]
    verdict(
        in_data != in_gains and f"UVH5 has {in_data}, and calfits {in_gains}; `gains` said {done.said!r}",
        "the names agree",
    )
