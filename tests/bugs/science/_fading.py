"""A night in whose middle two listed sources, of 0.3 and 0.12, change their fluxes."""

import numpy as np
from _science import Sky, folder, kahn, products, read_uvh5, scattered

ANTENNAS, CHANNELS, BLOCKS, INTEGRATIONS, FADE_AT = 8, 64, 4, 16, 7
SAMPLES = BLOCKS * CHANNELS * 1024


def kept_share_and_error(flux, main_flux=0.3):
    """Of the baselines from the fade on: the share that is unflagged, and how far all are from the true sky."""
    sky = Sky(scattered(ANTENNAS, 100), [], gains=np.exp(1j * np.arange(ANTENNAS)))
    ra, dec = sky.zenith()
    sky.sources = listed = [(ra + 15, dec + 10, 0.3), (ra - 30, dec - 20, 0.12)]
    samples = sky.samples(INTEGRATIONS * SAMPLES)
    sky.sources = [(*listed[0][:2], main_flux), (*listed[1][:2], flux)]
    samples[:, FADE_AT * SAMPLES :] = sky.samples(INTEGRATIONS * SAMPLES)[:, FADE_AT * SAMPLES :]
    with folder() as here:
        names = [f"{antenna}.dada" for antenna in range(ANTENNAS)]
        for name, stream in zip(names, samples):
            sky.write_dada(here / name, stream[None])
        sky.array_file(here / "array.toml", names, model=listed, top=f"channels = {CHANNELS}")
        kahn("observe", "--array", "array.toml", "--integration", BLOCKS, "--workers", 1, cwd=here)
        products("uvh5", "observation", "night.uvh5", cwd=here)
        data = read_uvh5(here / "night.uvh5")
    rows = (data.time_array >= np.unique(data.time_array)[FADE_AT]) & (data.ant_1_array != data.ant_2_array)
    true, measured = sky.visibility(data)[rows, 1:], data.data_array[rows, 1:, 0]
    kept, error = (
        1 - data.flag_array[rows, 1:, 0].mean(),
        np.linalg.norm(measured - true) / np.linalg.norm(true),
    )
    print(f"flux {flux}: {kept:.0%} of the baselines are unflagged; all are off the true sky by {error:.0%}")
    return kept, error
