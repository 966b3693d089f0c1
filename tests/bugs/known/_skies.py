"""Gives all antennas a common source, and runs a script of this folder whose antennas send only noise."""

import runpy
from pathlib import Path

import numpy as np
from numpy.random import default_rng  # Else a sender imports it, as its first frame is due.

from antennas import _nights

FLUX = 0.5


def noise(*key):
    return default_rng([len(key), *key]).standard_normal(_nights.FRAME, np.float32)


def heard(station, frame):
    return np.rint(16 * (noise(station, frame) + FLUX**0.5 * noise(frame))).astype(np.int8).tobytes()


def run_under_a_sky(name):
    _nights.samples = heard
    runpy.run_path(str(Path(__file__).with_name(f"{name}.py")))
