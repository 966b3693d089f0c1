"""Independent noise is written by `baseband` as 8-bit VDIF at its standard level, which leaves an offset of half a step.
Right: as the manual says, the observation removes the offset, so the middle channel is as empty as the others (or flagged)."""

from _science import *

ANTENNAS, BLOCKS = 4, 48


def line(here, name, channels):
    kahn(
        "observe",
        "--array",
        f"{name}.toml",
        "--name",
        f"{name}{channels}",
        "--channels",
        channels,
        "--workers",
        2,
        cwd=here,
    )
    products("uvh5", f"{name}{channels}", "out.uvh5", cwd=here)
    data = read_uvh5(here / "out.uvh5")
    cross = data.ant_1_array != data.ant_2_array
    values = np.ma.array(data.data_array[cross, :, 0], mask=data.flag_array[cross, :, 0]).mean(axis=0).real
    power = np.median(data.data_array[~cross, :, 0].real)
    middle = 0.0 if values.mask.any() and values.mask[channels // 2] else values[channels // 2]
    sigmas = middle / np.ma.std(np.delete(values, channels // 2))
    print(
        f"{name}, {channels} channels: the middle channel correlates by {middle / power:.4f} of the noise power, {sigmas:.1f} sigma"
    )
    return sigmas


with folder() as here:
    sky = Sky(scattered(ANTENNAS, 50), [])
    for antenna, stream in enumerate(sky.samples(BLOCKS * 262_144, deviation=1.0)):
        sky.write_vdif(here / f"{antenna}.vdif", stream[None])
        sky.write_dada(here / f"{antenna}.dada", 35.5 * stream[None])
    for name in ("vdif", "dada"):
        sky.array_file(here / f"{name}.toml", [f"{antenna}.{name}" for antenna in range(ANTENNAS)])
    assert abs(line(here, "dada", 256)) < 5, "the control, which has no offset, is off"
    found = {channels: line(here, "vdif", channels) for channels in (64, 128, 256)}
    wrong = {channels: round(float(sigmas)) for channels, sigmas in found.items() if abs(sigmas) > 5}
    verdict(
        wrong and f"pure noise has an unflagged line in the middle channel; sigmas by channels: {wrong}",
        "no line",
    )
