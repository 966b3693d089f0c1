"""One antenna of six goes deaf as the whole array's level falls by a tenth, as when a supply sags. The other five's
visibilities are then a fifth too low in every channel, which is over twice their stated errors, so they must lose their
weight. They do in the control, in which the level falls and no antenna goes deaf."""

import numpy as np
from _science import Sky, folder, kahn, products, read_uvh5, scattered, sink, verdict

ANTENNAS, CHANNELS, BLOCKS, INTEGRATIONS, FALL_AT = 6, 64, 4, 10, 6
SAMPLES = BLOCKS * CHANNELS * 1024


def wrong_integrations(is_deaf):
    sky = Sky(scattered(ANTENNAS, 100), [], gains=np.exp(1j * np.arange(ANTENNAS)))
    ra, dec = sky.zenith()
    sky.sources = [(ra + 15, dec + 10, 0.2), (ra - 30, dec - 20, 0.08)]
    samples = sky.samples(INTEGRATIONS * SAMPLES)
    later = samples[:, FALL_AT * SAMPLES :]
    if is_deaf:
        later[0] = 18 * sky.noise(later.shape[1])
    later *= 0.9
    with folder() as here:
        names = [f"{antenna}.dada" for antenna in range(ANTENNAS)]
        for name, stream in zip(names, samples):
            sky.write_dada(here / name, stream[None])
        sky.array_file(here / "array.toml", names, top=f"channels = {CHANNELS}")
        kahn("observe", "--array", "array.toml", "--integration", BLOCKS, "--workers", 1, cwd=here)
        products("uvh5", "observation", "night.uvh5", cwd=here)
        data = read_uvh5(here / "night.uvh5")
        errors = sink("observation", "gain_quality", "<f4", here)[::2].reshape(-1, ANTENNAS, CHANNELS)
    true, wrong = sky.visibility(data), []
    for number, time in list(enumerate(np.unique(data.time_array)))[FALL_AT:]:
        rows = (data.time_array == time) & (data.ant_1_array > 0) & (data.ant_2_array > data.ant_1_array)
        kept, stated = ~data.flag_array[rows, :, 0], 2**0.5 * np.median(errors[number - 2, 1:])
        measured, right = data.data_array[rows, :, 0][kept], true[rows][kept]
        bias = (np.vdot(right, measured) / np.vdot(right, right)).real - 1 if kept.any() else 0
        print(f"deaf {is_deaf}, at {number}: {kept.mean():.0%} kept, off by {bias:.0%}, stated {stated:.1%}")
        if kept.mean() > 0.1 and abs(bias) > 3 * stated:
            wrong.append(number)
    return wrong


assert not wrong_integrations(False), "the control failed"
wrong = wrong_integrations(True)
verdict(wrong and f"integrations {wrong} have wrong visibilities that pass as calibrated", "they are flagged")
