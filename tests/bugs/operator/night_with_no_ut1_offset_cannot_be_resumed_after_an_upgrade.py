"""df82f81 submits a night from an array file with no `ut1_offset`, the default, and it is cancelled.
Right: this build resumes it with the same command, and mends it, as it does if the file has `ut1_offset = 0` (the control)."""

import os

from _operators import *

OLD = os.environ["OLD"]
ARRAY = """
latitude = -26.7
longitude = 116.67
start = 2027-01-05T14:00:00Z
centre_frequency = 150e6
sources = [{ ra = 83.63, dec = 22, flux = 0.2 }]
beams = [{ ra = 69.32, dec = -47.25 }]
antennas = [{ position = [0, 0, 0] }, { position = [90, 4, 0] }, { position = [-70, 50, 0] }]
"""


def refusals(site, store, array):
    (site.dir / "array.toml").write_text(array)
    night = [
        "observe",
        "--array",
        "array.toml",
        "--seconds",
        600,
        "--pace",
        0.3,
        "--integration",
        4,
        "--submit",
    ]
    site.kahn(store, "init", binary=OLD)
    site.kahn(store, *night, binary=OLD)
    workers = site.workers(store, 1, binary=OLD)
    until(lambda: site.saved(store, "observation", "verdicts", binary=OLD) >= 10, 60, "it runs")
    site.kahn(store, "cancel", "observation", binary=OLD)
    site.kill(*workers)
    workers = site.workers(store, 1)
    tries = [site.kahn(store, *night, *more, check=False, timeout=80) for more in ([], ["--mend"])]
    site.kill(*workers)
    return [done.said.splitlines()[0] for done in tries if done.returncode]


with Site() as site:
    control = refusals(site, "control", "ut1_offset = 0" + ARRAY)
    assert not control, control
    wrong = refusals(site, "default", ARRAY)
verdict(wrong, "it is resumed and mended")
