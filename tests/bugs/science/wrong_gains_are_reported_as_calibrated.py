"""Steady broadband interference sets in, and then one antenna's phase jumps by 180 degrees. The solver sees that its gain
is wrong, and takes its weight. `Observation.calibrated` must then not say that the gain held, and `kahn-products filterbank`,
whose beams still have that antenna, must warn. The control is the same jump with no interference."""

import numpy as np
from _science import KAHN, Sky, folder, kahn, products, scattered, verdict
from kahn import Cluster
from kahn.radio import Observation

ANTENNAS, CHANNELS, BLOCKS, INTEGRATIONS, JUMP_AT = 8, 64, 4, 12, 7
SAMPLES = BLOCKS * CHANNELS * 1024


def is_misreported(interference):
    sky = Sky(scattered(ANTENNAS, 100), [], gains=np.exp(1j * np.arange(ANTENNAS)))
    ra, dec = sky.zenith()
    sky.sources = [(ra + 15, dec + 10, 0.5)]
    samples = sky.samples(INTEGRATIONS * SAMPLES)
    disturbed = samples[:, (JUMP_AT - 1) * SAMPLES :]
    disturbed += np.float32(16 * interference**0.5) * sky.noise(disturbed.shape[1])
    samples[0, JUMP_AT * SAMPLES :] *= -1
    with folder() as here:
        names = [f"{antenna}.dada" for antenna in range(ANTENNAS)]
        for name, stream in zip(names, samples):
            sky.write_dada(here / name, stream[None])
        sky.array_file(here / "array.toml", names, top=f"channels = {CHANNELS}")
        said = kahn("observe", "--array", "array.toml", "--integration", BLOCKS, "--workers", 1, cwd=here)
        is_warned = "did not hold" in products("filterbank", "observation", "beams", cwd=here).stderr
        night = Observation(Cluster(here / "kahn-store", binary=KAHN).job("observation"))
        held = night.calibrated(JUMP_AT)[:, 0].mean(axis=1)
        weights = night.weights(JUMP_AT * BLOCKS)[::BLOCKS, 0].mean(axis=1)
    print(
        f"interference {interference}: calibrated {held.round(2)}, weights {weights.round(2)}, warned: {is_warned}"
    )
    assert weights[0] < 0.1, "the jump was not noticed at all"
    is_hidden = weights[-1] < 0.1 and "did not hold" not in said.stdout
    return held[0] > 0.5 or not is_warned or is_hidden


assert not is_misreported(0), "the control failed"
verdict(is_misreported(0.15) and "a gain that is off by 180 degrees is said to have held", "it is reported")
