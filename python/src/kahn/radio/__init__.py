"""Observations of a radio array: their networks, their output as arrays, and files for astronomers.

The writers are in `kahn.radio.uvh5`, `kahn.radio.filterbank` and `kahn.radio.plots`.
"""

from .changes import Tap
from .manifest import BOXCAR, CANDIDATE, FACTOR, GAIN_QUALITY, RFI_EVENT, SOLUTION, Manifest, Site
from .observation import Observation, observation_network, truth

__all__ = [
    "BOXCAR",
    "CANDIDATE",
    "FACTOR",
    "GAIN_QUALITY",
    "RFI_EVENT",
    "SOLUTION",
    "Manifest",
    "Observation",
    "Site",
    "Tap",
    "observation_network",
    "truth",
]
