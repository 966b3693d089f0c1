"""A beam is pointed elsewhere early in a night. The picture of the last integration must have its cross where the beam
then pointed, by `Observation.pointings`. The control is the cross of the beam that was left alone."""

import numpy as np
from _science import folder, kahn, verdict
from kahn import Cluster
from kahn.radio import Observation
from kahn.radio.plots import draw

NIGHT = ["--antennas", 6, "--channels", 64, "--beams", 2, "--seconds", 1, "--integration", 4]

with folder() as here:
    (here / "night.json").write_text(kahn("observe", *NIGHT, "--print", cwd=here).stdout)
    kahn("submit", "night.json", cwd=here)
    kahn("set", "observation", "--point", "1=0.5,-0.4", cwd=here)
    kahn("observe", *NIGHT, "--workers", 1, cwd=here)
    observation = Observation(Cluster(here / "kahn-store").job("observation"))
    lines = draw(observation).subfigs[0].axes[0].lines
    crosses = next(line for line in lines if line.get_label() == "beams").get_xydata()
    pointed = [observation.pointings(beam)[-1][1][:2] for beam in range(2)]
assert np.allclose(pointed[1], [0.5, -0.4]), "the beam was not pointed"
assert np.allclose(crosses[0], pointed[0]), "the control failed"
verdict(
    not np.allclose(crosses[1], pointed[1])
    and f"beam 1 points at {pointed[1]}, and is drawn at {crosses[1]}",
    "the cross follows the beam",
)
