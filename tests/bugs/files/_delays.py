"""The gains of a scan, for a night in which one antenna has another `delay_ns`."""

import subprocess

from _files import TMP, kahn

ARRAY = """latitude = -26.7
longitude = 116.67
start = 2024-01-05T14:00:00Z
channels = 64
sample_rate = 640000
integration_seconds = 1
sources = [{{ ra = 83.63, dec = -22.01, flux = 0.2 }}]
beams = [{{ ra = 69.32, dec = -47.25 }}]
antennas = [{{ position = [0, 0, 0], delay_ns = {} }}, {{ position = [30, 7, 0] }}, {{ position = [60, 28, 0] }}, {{ position = [90, 63, 0] }}]
"""


def solve_gains():
    (TMP / "scan.toml").write_text(ARRAY.format(0))
    run = "--store", "store", "--workers", 1, "--threads", 2
    kahn("observe", "--array", "scan.toml", "--seconds", 4, *run).check_returncode()
    subprocess.run(["kahn-products", "gains", "observation", "scan.calfits", *run[:2]], cwd=TMP, check=True)
    return TMP / "scan.calfits"


def exit_of_a_night(delay):
    (TMP / "night.toml").write_text(ARRAY.format(delay) + 'gains = { path = "scan.calfits" }\n')
    return kahn("observe", "--array", "night.toml", "--seconds", 1, "--print").returncode
