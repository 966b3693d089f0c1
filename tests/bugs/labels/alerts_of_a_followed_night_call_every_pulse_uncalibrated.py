"""A calibrated night has a pulse in its beam. `follow --free` makes its products, and `alerts` is run on its `raw/`.

Right: the alert's `calibrated` is that of the follower's table, or null, since `raw/` has no weights. With --control the
directory is that of `kahn export --free`."""

import json
import sys

import numpy as np

from _harness.verdicts import verdict
from products._sky import Desk, Sky, scattered

ANTENNAS, BLOCKS = 6, 24

with Desk() as desk:
    sky = Sky(scattered(ANTENNAS, 60), [], gains=np.exp(1j * np.arange(ANTENNAS)))
    ra, dec = sky.zenith()
    sky.sources = [(ra + 5, dec + 13, 0.3)]
    pulse = sky.pulse(ra, dec, 2.1, 40, 0.01, 0.08)
    recordings = sky.record(desk.dir / "in", 6 * BLOCKS * 65_536, pulses=[pulse])
    desk.observe("night", sky.array_file(desk.dir / "night.toml", recordings), "--integration", BLOCKS)

    def labels(job):
        return [json.loads(line)["calibrated"] for line in desk.products("alerts", job).stdout.splitlines()]

    assert labels("night") == [True], "the pulse was not found, or not calibrated"
    if "--control" in sys.argv:
        desk.kahn("export", "night", "results/raw", "--free")
    else:
        desk.products("follow", "night", "results", "--every", 1, "--free")
        print((desk.dir / "results/candidates.csv").read_text())
    later = labels("results/raw")

verdict(
    later not in ([True], [None])
    and f"the job's alert has `calibrated` true, and that of `raw/` has {later}",
    f"`calibrated` is {later}",
)
