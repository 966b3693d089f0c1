"""The default band is cut into 64 channels. Eight dispersed pulses of 0.1 to 0.2 s come in the beam, each with 11 to 25
times an antenna's noise power, and too faint to saturate anything.

Right: each is a pulse among the candidates, and is dumped. With --control they have a tenth of that power."""

import sys

import numpy as np
from _sky import Desk, Sky, scattered
from kahn.radio import CANDIDATE

from _harness.verdicts import verdict

PULSES = [
    (45, 0.15, 18),
    (60, 0.2, 14),
    (45, 0.15, 25),
    (45, 0.15, 11),
    (60, 0.2, 18),
    (45, 0.2, 14),
    (25, 0.1, 11),
    (60, 0.2, 11),
]
scale, missed = 0.1 if "--control" in sys.argv else 1, []

with Desk() as desk:
    sky = Sky(scattered(3, 60), [], channels=64)
    times = 1.5 + 2.01 * np.arange(len(PULSES))
    pulses = [
        sky.pulse(*sky.zenith(), time, measure, width, flux * scale)
        for time, (measure, width, flux) in zip(times, PULSES)
    ]
    desk.observe(
        "night",
        sky.array_file(desk.dir / "array.toml", sky.record(desk.dir / "in", 45_000_000, pulses=pulses)),
    )
    candidates, verdicts = desk.sink("night", "candidates", CANDIDATE), desk.sink("night", "verdicts", "u1")

for time, pulse in zip(times, PULSES):
    near = candidates[abs(candidates["time"] - time) < 0.8]
    is_dumped = verdicts[int((time + 0.1) * sky.rate / 65_536)]
    print(
        pulse,
        "is dumped:" if is_dumped else "is not dumped:",
        [(round(it["measure"]), round(it["snr"]), int(it["confirmed"])) for it in near],
    )
    if not (is_dumped and near["confirmed"].any()):
        missed.append(round(near["snr"].max(initial=0)))
verdict(
    missed
    and f"{len(missed)} of {len(PULSES)} pulses are logged as interference, with ratios of {missed}, and their samples are not dumped",
    "every pulse is found and dumped",
)
