"""A table names its antennas, and has no `number` column. Gains are solved on a calibrator, and written with `kahn-products gains`.
Then the line of one antenna is deleted, to leave it out, and the same recordings are observed with those gains held.
Right: the calibrator has its flux on the baselines that have weight, or the observation is refused or warns.
In the control it is the last line, so that no antenna moves up."""

import subprocess

import numpy as np
from _files import CONTROL, TMP, finish, kahn
from pyuvdata import UVData

FLUX = 0.5
ARRAY = """latitude = -26.7
longitude = 116.67
start = 2024-01-05T14:00:00Z
centre_frequency = 150e6
channels = 64
wideband = false
beams = [{ ra = 69.32, dec = -17.25 }]
phase_centre = { ra = 69.32, dec = -17.25 }
antennas = "antennas.csv"
"""
SOURCES = f"sources = [{{ ra = 69.32, dec = -17.25, flux = {FLUX} }}]\n"
PLACES = ["Alpha,0,0,0", "Bravo,7,1,0", "Charlie,-4,9,0", "Delta,-11,-5,1", "Echo,3,-13,0", "Foxtrot,14,8,0"]
LINES = [f"{place},sent/antenna_{number}.vdif" for number, place in enumerate(PLACES)]


def observe(name, array, table, *flags):
    (TMP / "array.toml").write_text(array)
    (TMP / "antennas.csv").write_text("\n".join(table) + "\n")
    return kahn(
        "observe", "--array", "array.toml", "--name", name, "--integration", 24, "--seconds", 1.9, *flags
    )


def products(*words):
    subprocess.run(["kahn-products", *words, "--store", "store"], cwd=TMP, check=True, capture_output=True)


RUN = ["--store", "store", "--workers", 1, "--threads", 2]
observe("scan", ARRAY + SOURCES, ["name,east,north,up", *PLACES], "--record", "sent").check_returncode()
observe("scan", ARRAY + SOURCES, ["name,east,north,up,recording", *LINES], *RUN).check_returncode()
products("gains", "scan", "scan.calfits")
del LINES[-1 if CONTROL else 1]
result = observe(
    "night", ARRAY + 'gains = { path = "scan.calfits" }\n', ["name,east,north,up,recording", *LINES], *RUN
)
said = result.stderr.decode()
print(said)
if result.returncode == 2 or "scan.calfits" in said:
    finish(not CONTROL, "the gains are refused, or there is a warning")
result.check_returncode()
products("uvh5", "night", "night.uvh5")
data = UVData.from_file(TMP / "night.uvh5").select(ant_str="cross", inplace=False)
fluxes = np.ma.average(np.ma.array(data.data_array, mask=data.flag_array), axis=1).compressed() / FLUX
off = abs(fluxes - 1)
finish(
    len(off) > 0 and off.max() < 0.2,
    f"exit 0 and no warning; {1 - data.flag_array.mean():.0%} of the visibilities have weight, "
    f"and {(off > 0.2).sum()} of {len(off)} baselines and integrations are over 20% off, by up to {off.max():.0%}",
)
