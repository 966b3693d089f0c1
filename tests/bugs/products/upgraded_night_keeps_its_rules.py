"""An earlier release is killed in a night of two polarisations and given gains, just after a bright pulse that is wider than a
block. The same command is run again with this build.

Right: the night resumes, and saves the very bytes that the earlier release saves when it is left alone. A release's binary
may be named, in place of 36bdd967's."""

import json
import os
import sys

from _sky import KAHN, Desk, Sky, scattered

from _harness.processes import end
from _harness.verdicts import verdict
from _harness.waits import until

OLD = sys.argv[1] if len(sys.argv) > 1 else os.environ["RELEASE_36BDD967"]
BLOCK, BEAM_BYTES = 65_536, 64 * 64 * 4

with Desk() as desk:
    sky = Sky(scattered(4, 60), [], polarisations=2)
    ra, dec = sky.zenith()
    sky.sources = [(ra + 5, dec + 3, 0.3), (ra - 30, dec - 20, 0.12)]
    recordings = sky.record(desk.dir / "in", 192 * BLOCK, pulses=[sky.pulse(ra, dec, 1.2, 45, 0.15, 18)])
    scan = sky.array_file(desk.dir / "scan.toml", recordings, each=["", "", "", "flagged = true"])
    desk.observe("scan", scan, "--integration", 24, "--seconds", 0.7)
    desk.products("gains", "scan", "scan.calfits")
    array = sky.array_file(desk.dir / "night.toml", recordings, top='gains = { path = "scan.calfits" }')
    night = ["observe", "--array", array, "--integration", 24, "--pace", 0.5]
    desk.execute(OLD, *night, "--reference", "alone")

    def searched():
        done = desk.execute(OLD, "status", "observation", "--json", "--store", "old", check=False)
        return not done.returncode and json.loads(done.stdout)["sinks"]["beam_0"]["saved_bytes"]

    night += ["--store", "old", "--workers", 1, "--threads", 2]
    desk.execute(OLD, "init", "--store", "old")
    worker = desk.launch(OLD, "worker", "--store", "old", "--threads", 2, "--allow-programs")
    desk.execute(OLD, *night[:-2], "--submit")
    until(lambda: searched() > 64 * BEAM_BYTES, 60, "the pulse is saved")
    end(worker)
    again = desk.execute(KAHN, *night, check=False, timeout=200)
    desk.kahn("export", "observation", "resumed", "--store", "old")
    other = [
        file.stem
        for file in (desk.dir / "alone").glob("*.bin")
        if file.read_bytes() != (desk.dir / "resumed" / file.name).read_bytes()
    ]

verdict(
    (again.returncode or other)
    and f"it exits {again.returncode} ({again.said[-300:]}), and {len(other)} sinks differ",
    "the night resumes, and saves the same bytes",
)
