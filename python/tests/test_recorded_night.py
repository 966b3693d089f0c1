"""A night of VDIF recordings, with the default integration, over which the gains drift."""

import shutil

import h5py
import numpy as np

from kahn.radio import Observation, observation_network
from kahn.radio.dawn import write_all


def test_nearly_all_sound_data_has_weight_once_it_is_calibrated(empty, tmp_path):
    empty.binary.call("observe", antennas=6, seconds=4 * 96 * 0.1048576, record=tmp_path / "vdif")
    night = Observation(empty.run(observation_network(empty, input=tmp_path / "vdif"), workers=2))
    shutil.rmtree(tmp_path / "vdif")
    share = night.weights(2 * 96).sum() / night.summed(2 * 96).sum()

    *_, uvh5 = write_all(night, tmp_path)
    with h5py.File(uvh5) as file:
        later = slice(2 * night.manifest.baselines, None)
        unflagged = np.average(~file["Data/flags"][later], weights=file["Data/nsamples"][later])
    print(f"{share:.1%} has weight, and {unflagged:.1%} is unflagged")
    assert night.integrations == 4 and min(share, unflagged) >= 0.95
