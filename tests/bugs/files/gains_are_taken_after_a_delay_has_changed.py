"""Gains are solved, and then one antenna's `delay_ns` is changed in the array file. The gains no longer fit it.
Right: they are refused. In the control no delay changes, and they are taken."""

import subprocess

from _files import CONTROL, TMP, finish, kahn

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

(TMP / "scan.toml").write_text(ARRAY.format(0))
(TMP / "night.toml").write_text(ARRAY.format(0 if CONTROL else 300) + 'gains = { path = "scan.calfits" }\n')
run = "--store", "store", "--workers", 1, "--threads", 2
kahn("observe", "--array", "scan.toml", "--seconds", 4, *run).check_returncode()
subprocess.run(["kahn-products", "gains", "observation", "scan.calfits", *run[:2]], cwd=TMP, check=True)
code = kahn("observe", "--array", "night.toml", "--seconds", 1, "--print").returncode
finish(code == (0 if CONTROL else 2), f"the night with those gains exits {code}")
