"""A night holds a scan's gains, and lists a source. `follow --free` makes its products, and leaves the last gains in the store.

Right: `kahn-products gains` writes those from the job, as it does with --control, in which the night solves its own."""

import sys

from _harness.verdicts import verdict
from products._sky import Desk, Sky, scattered

ANTENNAS, BLOCKS, INTEGRATIONS = 6, 4, 4

with Desk() as desk:
    sky = Sky(scattered(ANTENNAS, 60), [])
    ra, dec = sky.zenith()
    sky.sources = [(ra + 5, dec + 3, 0.5)]
    recordings = sky.record(desk.dir / "in", INTEGRATIONS * BLOCKS * 65_536)
    desk.observe("scan", sky.array_file(desk.dir / "scan.toml", recordings), "--integration", BLOCKS)
    desk.products("gains", "scan", "scan.calfits")
    top = f'gains = {{ path = "scan.calfits", hold = {"false" if "--control" in sys.argv else "true"} }}'
    desk.observe(
        "night", sky.array_file(desk.dir / "night.toml", recordings, top=top), "--integration", BLOCKS
    )
    desk.products("follow", "night", "results", "--every", 0.4, "--free")
    gains = desk.status("night")["sinks"]["gains"]
    assert 0 < gains["freed_bytes"] < gains["saved_bytes"], gains
    done = desk.products("gains", "night", "night.calfits", check=False)
    verdict(done.returncode and f"`gains` exits {done.returncode}: {done.said}", "the last gains are written")
