"""Observations of a radio array: their networks, their output as arrays, and files for astronomers.

The writers are in `kahn.radio.uvh5`, `kahn.radio.filterbank` and `kahn.radio.plots`.
"""

from .manifest import CANDIDATE, RFI_EVENT, Manifest, Site
from .observation import Observation, observation_network, truth

__all__ = ["CANDIDATE", "RFI_EVENT", "Manifest", "Observation", "Site", "observation_network", "truth"]
