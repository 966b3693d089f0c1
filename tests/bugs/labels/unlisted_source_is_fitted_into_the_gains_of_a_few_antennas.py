"""Eight sound antennas with constant gains see two listed sources, of 0.6 and 0.3. After 87 s an unlisted one of 0.15 lights
up, and stays for under 300 s. The sample rate is low, so that minutes are cheap.

Right: the baselines are flagged, or their gains are within the 14% that two solved ones come to. With --control the third
source stays dark."""

import sys

import h5py
import numpy as np

from _harness.verdicts import verdict
from products._sky import CHUNK, Desk, Sky, read_uvh5, scattered

ANTENNAS, BLOCKS, INTEGRATIONS, LIT_AT, LAST = 8, 2, 30, 8, 8
SAMPLES, gains = BLOCKS * 65_536, 0.75 * np.exp(1j * np.arange(ANTENNAS))

with Desk() as desk:
    sky = Sky(scattered(ANTENNAS, 40, 32), [], gains=gains, rate=12e3)
    ra, dec = sky.zenith()
    listed, place = [(ra + 15, dec + 10, 0.6), (ra - 30, dec - 20, 0.3)], (ra - 3.2, dec - 11.0)
    sky.sources, steady = [*listed, (*place, 0)], sky.chunks

    def chunks(count):
        for number, samples in enumerate(steady(count), 1):
            yield samples
            if number * CHUNK == LIT_AT * SAMPLES and "--control" not in sys.argv:
                sky.sources[2] = (*place, 0.15)

    sky.chunks = chunks
    recordings = sky.record(desk.dir / "in", INTEGRATIONS * SAMPLES)
    array = sky.array_file(desk.dir / "night.toml", recordings, model=listed)
    desk.observe("night", array, "--integration", BLOCKS)
    desk.products("uvh5", "night", "night.uvh5")
    data = read_uvh5(desk.dir / "night.uvh5")
    with h5py.File(desk.dir / "night.uvh5") as file:
        left = gains[:, None] / file["Kahn/applied_gains"][:]

times = np.unique(data.time_array, return_inverse=True)[1]
rows = (times >= INTEGRATIONS - LAST) & (data.ant_1_array != data.ant_2_array)
errors = abs(left[times, data.ant_2_array] * left[times, data.ant_1_array].conj() - 1)[rows]
kept = ~data.flag_array[rows, :, 0]
wrong = kept & (errors > 0.14)
if wrong.any():
    true, measured = sky.visibility(data)[rows][wrong], data.data_array[rows, :, 0][wrong]
    print(
        f"those visibilities are {np.linalg.norm(measured - true) / np.linalg.norm(true):.0%} off the true sky"
    )
verdict(
    wrong.mean() > 0.03
    and f"in the last {LAST} integrations {kept.mean():.0%} of the baselines have weight, and the gains of "
    f"{wrong.sum() / kept.sum():.0%} of those are over 14% off, by up to {errors[wrong].max():.0%}",
    f"{kept.mean():.0%} of the baselines have weight, and {wrong.mean():.1%} have it with wrong gains",
)
