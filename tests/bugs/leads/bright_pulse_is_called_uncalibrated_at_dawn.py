"""A calibrated night has one bright pulse in its beam. The pulse takes its integration's weight, so dawn's table says `calibrated` 0,
which means that it "may have come from any direction". The beam was formed with the right gains.

Right: the pulse has `calibrated` 1. With --control it is a fiftieth as bright."""

import csv
import sys

from _harness.verdicts import verdict
from products._sky import Desk, Sky, scattered

RATE, SECONDS, TIME = 1e6, 14, 8.3
BLOCKS = 4

with Desk() as desk:
    sky = Sky(scattered(6, 30), [], channels=256, rate=RATE)
    ra, dec = sky.zenith()
    sky.sources = [(ra + 25, dec + 20, 0.3)]
    pulse = sky.pulse(ra, dec, TIME, 50, 0.05, 0.1 if "--control" in sys.argv else 5)
    array = sky.array_file(
        desk.dir / "array.toml", sky.record(desk.dir / "in", int(SECONDS * RATE), pulses=[pulse])
    )
    desk.observe("night", array, "--integration", BLOCKS)
    desk.products("dawn", "night", "results")
    rows = [
        row
        for row in csv.DictReader((desk.dir / "results/candidates.csv").open())
        if abs(float(row["time"]) - TIME) < 0.2
    ]
    desk.products("follow", "night", "spans", "--every", 3, "--free")
    assert (desk.dir / "spans/candidates.csv").read_text() == (
        desk.dir / "results/candidates.csv"
    ).read_text()
    print(rows, desk.products("alerts", "night").stdout.decode())

assert rows, "the pulse is found"
verdict(
    rows[0]["calibrated"] != "1"
    and f"a pulse of ratio {rows[0]['snr']} in a calibrated beam has `calibrated` 0",
    "the pulse is calibrated",
)
