"""A finished night's `rfi_log` is archived and freed. Its gains are what they were, so `calibrated`, the UVH5 file and the
closing warning must say what they said before. The control frees only the dumps."""

import re

import h5py
from _science import folder, kahn, products, verdict

NIGHT = ["--antennas", 16, "--channels", 64, "--seconds", 2, "--integration", 4, "--workers", 1]


def told(here):
    """The share that the warning blames on the gains, and how many values the file calls uncalibrated."""
    products("filterbank", "observation", "beams", cwd=here)
    done = products("uvh5", "observation", "night.uvh5", cwd=here, check=False)
    if done.returncode or "were calibrated is not known" in done.stderr:
        return None
    with h5py.File(here / "night.uvh5") as file:
        count = int((~file["Kahn/calibrated"][2:]).sum())
    return re.findall(r"([\d.]+%) of the antennas", done.stderr), count


with folder() as here:
    kahn("observe", *NIGHT, cwd=here)
    before = told(here)
    kahn("export", "observation", "archive", "--sink", "dump_*", "--free", cwd=here)
    assert before and told(here) == before, "the control failed"
    kahn("export", "observation", "archive", "--sink", "rfi_log", "--free", cwd=here)
    after = told(here)
verdict(
    after != before and f"the gains that did not hold were {before}, and are now {after}",
    "freeing the log blames no gain",
)
