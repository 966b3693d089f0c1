"""A source gives a pulse every second, which takes 1.7 s to sweep the band. The beam starts 20 degrees away, with a null
on the source, and `kahn set --point` moves it there. So a pulse that has already passed the top channels is found in the
rest of the band.

Right: no alert gives the first direction as calibrated and not doubtful, since the beam saw nothing from there. With
--control the pulses begin only after the move."""

import json
import sys

import numpy as np
from _sky import KAHN, LIGHT, Desk, Sky, scattered

from _harness.verdicts import verdict
from _harness.waits import until

RATE, SECONDS, MEASURE = 1e6, 22, 200

with Desk() as desk:
    sky = Sky(scattered(6, 30), [], channels=256, rate=RATE, centre=100e6)
    ra, dec = sky.zenith()
    sky.sources = [(ra + 25, dec + 20, 0.3)]
    ras, decs = np.meshgrid(ra + np.arange(-10, 10, 0.2), dec - np.arange(18, 24, 0.2))
    offsets = sky.direction(ras.ravel(), decs.ravel(), 8) - sky.direction(ra, dec, 8)
    null = abs(np.exp(2j * np.pi * offsets @ sky.positions.T * sky.centre / LIGHT).sum(axis=1)).argmin()
    first = round(float(ras.ravel()[null]), 2), round(float(decs.ravel()[null]), 2)
    times = range(15, 19) if "--control" in sys.argv else range(4, 16)
    pulses = [sky.pulse(ra, dec, time, MEASURE, 0.02, 0.1) for time in times]
    array = sky.array_file(
        desk.dir / "array.toml",
        sky.record(desk.dir / "in", int(SECONDS * RATE), pulses=pulses),
        beams=[first],
    )
    night = desk.launch(
        KAHN, "observe", "--array", array, "--integration", 4, "--pace", 1, "--workers", 1, "--threads", 2
    )
    until(
        lambda: desk.saved("observation", "beam_0") > 7 * 256 * 4 / 0.004096, 60, "the night does not start"
    )
    desk.kahn("set", "observation", "--point", f"0={ra},{dec}")
    night.wait(90)
    moved = desk.status("observation")["changes"][0]["at"] * 262_144 / RATE
    alerts = list(map(json.loads, desk.products("alerts", "observation").stdout.splitlines()))

print(f"the beam moved from {first} to {(ra, dec)} at {moved:.2f} s")
for alert in alerts:
    print({key: alert[key] for key in ("utc", "ra", "dec", "snr", "sweep", "doubtful", "calibrated")})
assert alerts, "no pulse was found"
false = [it for it in alerts if it["dec"] == first[1] and it["calibrated"] and not it["doubtful"]]
verdict(
    false
    and f"{len(false)} alerts, with ratios of {[it['snr'] for it in false]}, put the source at {first}; it is at {(ra, dec)}, "
    "and was seen only once the beam pointed there",
    f"none of {len(alerts)} alerts gives the first direction",
)
