"""A night in real time has a pulsar in its beam, with ten pulses a second, so nearly all raw samples are dumped.
`kahn-products follow --free` runs from its start to its end.

Right: "with --free the store holds only about two spans", so at the end it has well under a third of this night's 15.
With --control the pulses come every 0.7 s, which dumps nearly as much."""

import sys

import numpy as np
from _sky import KAHN, Desk, Sky, scattered

from _harness.verdicts import verdict
from _harness.waits import until

RATE, SECONDS, PERIOD = 1e6, 30, 0.7 if "--control" in sys.argv else 0.1

with Desk() as desk:
    sky = Sky(scattered(3, 30), [], channels=256, rate=RATE, centre=100e6)
    first, waves = sky.pulse(*sky.zenith(), 1, 30, 0.02, 0.1)
    pulses = [(first + int(time * RATE), waves) for time in np.arange(0, SECONDS - 3, PERIOD)]
    array = sky.array_file(
        desk.dir / "array.toml", sky.record(desk.dir / "in", int(SECONDS * RATE), pulses=pulses)
    )
    night = desk.launch(
        KAHN, "observe", "--array", array, "--integration", 4, "--pace", 1, "--workers", 1, "--threads", 2
    )
    until(lambda: desk.saved("observation", "manifest"), 60, "the night does not start")
    follow = ["follow", "observation", "out", "--every", 2, "--free"]
    spans = len(desk.products(*follow).stdout.splitlines())
    night.wait(60)
    desk.products(*follow)
    sinks = desk.status("observation")["sinks"].values()
    saved, kept = (
        sum(it["saved_bytes"] for it in sinks),
        sum(it["saved_bytes"] - it["freed_bytes"] for it in sinks),
    )
    stored = sum(path.stat().st_size for path in desk.dir.glob("store/**/*") if path.is_file())

said = f"after {spans} spans, all but {kept >> 10} KiB of {saved >> 20} MiB is freed, and the store holds {stored >> 20} MiB"
verdict(stored > saved / 3 and said, said)
