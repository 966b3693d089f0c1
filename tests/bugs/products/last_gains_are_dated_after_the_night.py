"""A night ends within an integration, as nearly every stopped one does. Its gains and visibilities are written.

Right: the calfits file has the UVH5 file's times, so that pyuvdata's `uvcalibrate` takes the two. With --control the
last integration is whole."""

import sys

import numpy as np
from _sky import Desk, read_uvh5
from pyuvdata import UVCal

from _harness.verdicts import verdict

blocks = 3 * 96 + (96 if "--control" in sys.argv else 10)
with Desk() as desk:
    desk.kahn(
        "observe", "--antennas", 4, "--seconds", blocks * 262_144 / 2.5e6, "--workers", 1, "--threads", 3
    )
    desk.products("uvh5", "observation", "night.uvh5")
    desk.products("gains", "observation", "night.calfits")
    data, table = read_uvh5(desk.dir / "night.uvh5"), UVCal.from_file(desk.dir / "night.calfits")

late = max(abs(np.unique(data.time_array) - time).min() for time in table.time_array) * 86_400
beyond = (table.time_array.max() - data.time_array.max()) * 86_400 - data.integration_time[-1] / 2
verdict(
    late > 0.01
    and f"the last gains are dated {late:.2f} s after their integration's middle, and {beyond:.2f} s after the night's end",
    "every time of the gains is an integration's",
)
