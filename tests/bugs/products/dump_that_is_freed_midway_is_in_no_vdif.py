"""A night has a pulse whose dump is 6 s long. `kahn export --free` runs while that dump is being saved, as an hourly one
may. At the end `kahn-products dumps` is run on the archive, and `dawn` on the job. Both exit 0.

Right: every dumped block is in some VDIF file. With --control the export runs once the dump is whole."""

import sys

import numpy as np
from _sky import KAHN, Desk, Sky, scattered

from _harness.verdicts import verdict
from _harness.waits import until

BLOCK_BYTES, RATE = 524_288, 1e6

with Desk() as desk:
    sky = Sky(scattered(3, 50), [], channels=256, rate=RATE, centre=60e6)
    recordings = sky.record(
        desk.dir / "in", int(32 * RATE), pulses=[sky.pulse(*sky.zenith(), 2.0, 150, 0.05, 0.3)]
    )
    array = sky.array_file(desk.dir / "array.toml", recordings, top="search.measures = [100, 160]")
    night = desk.launch(
        KAHN, "observe", "--array", array, "--integration", 4, "--pace", 1, "--workers", 1, "--threads", 2
    )
    if "--control" in sys.argv:
        is_due = lambda: (
            desk.saved("observation", "dump_0") and not desk.sink("observation", "verdicts", "u1")[-3:].any()
        )
    else:
        is_due = lambda: desk.saved("observation", "dump_0") >= 4 * BLOCK_BYTES
    until(is_due, 60, "the pulse is not dumped")
    desk.kahn("export", "observation", "archive", "--free")
    night.wait(90)
    print(desk.products("dumps", "archive/", "first").said)
    print(desk.products("dawn", "observation", "rest").said)
    dumped = int(np.count_nonzero(desk.sink("observation", "verdicts", "u1")))
    framed = sum(path.stat().st_size for path in desk.dir.glob("*/**/antenna_0.vdif")) // BLOCK_BYTES

verdict(
    framed < dumped
    and f"{dumped} blocks were dumped, and the VDIF files of the archive and of dawn hold {framed}; both exit 0",
    f"all {dumped} dumped blocks are in VDIF files",
)
