"""The phase centre is the south celestial pole, and a source lies 4 degrees from it. Its place is fitted from the UVH5
file's own `uvw_array`, `visdata` and phase centre, as an imager would: `u` to the east and `v` to the north of J2000.

Right: the source is where it was put, to well under an arcminute. With --control the field is at -45 degrees."""

import sys

import numpy as np
from _sky import LIGHT, Desk, Sky, SkyCoord, read_uvh5, scattered, u
from scipy.optimize import minimize

from _harness.verdicts import verdict

BLOCKS = 12
centre, source = ((100, -45), (103, -41.6)) if "--control" in sys.argv else ((0, -90), (40, -86))

with Desk() as desk:
    sky = Sky(scattered(8, 150), [(*source, 0.5)])
    recordings = sky.record(desk.dir / "in", 4 * BLOCKS * 65_536)
    top = f"phase_centre = {{ ra = {centre[0]}, dec = {centre[1]} }}"
    desk.observe(
        "night", sky.array_file(desk.dir / "array.toml", recordings, top=top), "--integration", BLOCKS
    )
    desk.products("uvh5", "night", "night.uvh5")
    data = read_uvh5(desk.dir / "night.uvh5")

data.select(ant_str="cross")
values, waves = data.data_array[..., 0] * ~data.flag_array[..., 0], 2 * np.pi * data.freq_array / LIGHT


def darkness(place):
    metres = data.uvw_array @ [*place, np.sqrt(1 - np.dot(place, place)) - 1]
    return -(values * np.exp(-1j * metres[:, None] * waves)).real.sum() / np.count_nonzero(values)


grid = np.linspace(-0.1, 0.1, 61)
rough = min(((east, north) for east in grid for north in grid), key=darkness)
fit = minimize(darkness, rough, method="Nelder-Mead", options={"xatol": 1e-8, "fatol": 1e-12})
(entry,) = data.phase_center_catalog.values()
lon, lat = entry["cat_lon"], entry["cat_lat"]
ahead = np.array([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)])
east = np.array([-np.sin(lon), np.cos(lon), 0])
x, y, z = fit.x[0] * east + fit.x[1] * np.cross(ahead, east) + np.sqrt(1 - fit.x @ fit.x) * ahead
found = SkyCoord(np.arctan2(y, x) * u.rad, np.arcsin(z) * u.rad)
off = found.separation(SkyCoord(*source, unit="deg")).arcsec
said = f"the source at {source} is imaged at ({found.ra.deg:.3f}, {found.dec.deg:.3f}), {off:.0f} arcseconds away, with flux {-fit.fun:.2f}"
verdict(off > 30 and said, said)
