"""The beams that have candidates are written as filterbanks, with `beams=np.unique(candidates["beam"])`. The files must
be those that plain numbers give, which is the control, and a SIGPROC reader must get the saved powers from them."""

import numpy as np
from _science import folder, kahn, verdict
from kahn import Cluster
from kahn.radio import Observation
from kahn.radio.filterbank import write_filterbanks
from your.formats.pysigproc import SigprocFile


def fault(observation, directory, beams):
    for beam, path in zip(beams, write_filterbanks(observation, directory, beams=beams)):
        file = SigprocFile(str(path))
        powers = file.get_data(0, int(file.nspectra()))[:, 0, ::-1]
        if file.ibeam != beam or not np.array_equal(powers, observation.beam(beam)):
            return f"{path.name} is read with another number or other powers than were saved"
    return None


with folder() as here:
    kahn("observe", "--antennas", 16, "--channels", 64, "--seconds", 5, "--workers", 1, cwd=here)
    observation = Observation(Cluster(here / "kahn-store").job("observation"))
    beams = np.unique(observation.candidates()["beam"])
    assert len(beams), "the night has no candidate"
    assert not fault(observation, here / "control", beams.tolist()), "the control failed"
    wrong = fault(observation, here / "beams", beams)
verdict(wrong, "NumPy's numbers give the same files")
