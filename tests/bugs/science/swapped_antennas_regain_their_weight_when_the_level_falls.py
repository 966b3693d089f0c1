"""Two antennas of six change places, and lose their weight. Three integrations later the whole array's level falls by a
tenth. The two are still swapped, and off by over 100%, so they must stay flagged. The controls have only one of the faults."""

import numpy as np
from _science import Sky, folder, kahn, products, read_uvh5, scattered, verdict

ANTENNAS, CHANNELS, BLOCKS, INTEGRATIONS, SWAP_AT, FALL_AT = 6, 64, 4, 12, 6, 9
SAMPLES = BLOCKS * CHANNELS * 1024


def wrong_integrations(is_swapped, level):
    """Those in which over a tenth of antenna 0's data is unflagged, and off by over half of the sky."""
    sky = Sky(scattered(ANTENNAS, 100), [], gains=np.exp(1j * np.arange(ANTENNAS)))
    ra, dec = sky.zenith()
    sky.sources = [(ra + 15, dec + 10, 0.2), (ra - 30, dec - 20, 0.08)]
    samples = sky.samples(INTEGRATIONS * SAMPLES)
    if is_swapped:
        samples[[0, 1], SWAP_AT * SAMPLES :] = samples[[1, 0], SWAP_AT * SAMPLES :]
    samples[:, FALL_AT * SAMPLES :] *= level
    with folder() as here:
        names = [f"{antenna}.dada" for antenna in range(ANTENNAS)]
        for name, stream in zip(names, samples):
            sky.write_dada(here / name, stream[None])
        sky.array_file(here / "array.toml", names, top=f"channels = {CHANNELS}")
        kahn("observe", "--array", "array.toml", "--integration", BLOCKS, "--workers", 1, cwd=here)
        products("uvh5", "observation", "night.uvh5", cwd=here)
        data = read_uvh5(here / "night.uvh5")
    true, wrong = sky.visibility(data), []
    for number, time in list(enumerate(np.unique(data.time_array)))[SWAP_AT:]:
        rows = (data.time_array == time) & (data.ant_1_array == 0) & (data.ant_2_array > 0)
        kept, errors = ~data.flag_array[rows, :, 0], data.data_array[rows, :, 0] - true[rows]
        error = np.linalg.norm(errors[kept]) / np.linalg.norm(true[rows][kept]) if kept.any() else 0
        print(f"swap {is_swapped}, level {level}, at {number}: {kept.mean():.0%} kept, off by {error:.0%}")
        if kept.mean() > 0.1 and error > 0.5:
            wrong.append(number)
    return wrong


assert not wrong_integrations(True, 1) and not wrong_integrations(False, 0.9), "a control failed"
wrong = wrong_integrations(True, 0.9)
verdict(wrong and f"integrations {wrong} have wrong visibilities that pass as calibrated", "they are flagged")
