"""All antennas' gains step by the same 25%, as when the attenuators are set, so every baseline is 56% too high.

That is about ten of its stated errors, and the whole band shows it plainly. Yet the data keeps its weight, and the UVH5
file has it as calibrated. The control is the same night with no step.
"""

import numpy as np
from _science import Sky, folder, kahn, products, read_uvh5, scattered, sink, verdict

ANTENNAS, CHANNELS, BLOCKS, INTEGRATIONS, STEP_AT = 6, 64, 4, 14, 8
SAMPLES = BLOCKS * CHANNELS * 1024


def wrong_integrations(step):
    """Those in which most data is unflagged, though its mean is off by over three stated errors of a baseline."""
    sky = Sky(scattered(ANTENNAS, 30), [], gains=np.exp(1j * np.arange(ANTENNAS)))
    ra, dec = sky.zenith()
    sky.sources = [(ra + 15, dec + 10, 0.1)]
    samples = sky.samples(INTEGRATIONS * SAMPLES)
    samples[:, STEP_AT * SAMPLES :] *= np.float32(step)
    with folder() as here:
        names = [f"{antenna}.dada" for antenna in range(ANTENNAS)]
        for name, stream in zip(names, samples):
            sky.write_dada(here / name, stream[None])
        sky.array_file(here / "array.toml", names, top=f"channels = {CHANNELS}")
        kahn("observe", "--array", "array.toml", "--integration", BLOCKS, "--workers", 1, cwd=here)
        products("uvh5", "observation", "night.uvh5", cwd=here)
        data = read_uvh5(here / "night.uvh5")
        errors = sink("observation", "gain_quality", "<f4", here)[::2].reshape(INTEGRATIONS, -1)
    ratios, wrong = data.data_array[:, :, 0] / sky.visibility(data), []
    for number, time in list(enumerate(np.unique(data.time_array)))[4:]:
        rows = (data.time_array == time) & (data.ant_1_array != data.ant_2_array)
        kept, stated = ~data.flag_array[rows, :, 0], np.sqrt(2) * np.median(errors[number - 2])
        mean = abs(ratios[rows][kept].mean()) if kept.any() else 1
        print(
            f"step {step}, integration {number}: {kept.mean():.0%} kept, {mean:.2f} +- {stated:.2f} of the sky"
        )
        if kept.mean() > 0.5 and abs(mean - 1) > 3 * stated:
            wrong.append(number)
    return wrong


assert not wrong_integrations(1), "the control failed"
wrong = wrong_integrations(1.25)
verdict(
    wrong and f"integrations {wrong} pass as calibrated, though far outside their stated errors",
    "what is off after the step is flagged",
)
