"""Five recordings at 64 channels end within a source block, and one of them ends earlier, which should only give it a gap.
Right: the others keep all their whole blocks, and the last integration's unflagged flux is the true one."""

from _science import *

ANTENNAS, BLOCKS = 5, 35


def last_flux(here, sky, samples, name, short):
    for antenna, stream in enumerate(samples):
        sky.write_dada(
            here / f"{name}{antenna}.dada", stream[None, : short * 65_536 if antenna == 2 else None]
        )
    sky.array_file(
        here / "array.toml", [f"{name}{antenna}.dada" for antenna in range(ANTENNAS)], top="channels = 64"
    )
    kahn("observe", "--array", "array.toml", "--integration", 10, "--name", name, "--workers", 2, cwd=here)
    products("uvh5", name, "out.uvh5", cwd=here)
    data = read_uvh5(here / "out.uvh5")
    others = (data.ant_1_array != data.ant_2_array) & (data.ant_1_array != 2) & (data.ant_2_array != 2)
    kept = ~data.flag_array[:, :, 0] & ((data.time_array == data.time_array.max()) & others)[:, None]
    flux = float((data.data_array[:, :, 0] / sky.visibility(data))[kept].mean().real) if kept.any() else 1.0
    blocks = saved(name, "verdicts", here)
    print(
        f"{name}: {blocks} blocks were observed, and {saved(name, 'weights_0', here) / ANTENNAS / 64:g} have weights; "
        f"the last integration's {kept.sum()} unflagged visibilities have {flux:.2f} of the true flux"
    )
    return flux, blocks


with folder() as here:
    sky = Sky(scattered(ANTENNAS, 50), [])
    sky.sources = [(*sky.zenith(), 0.3)]
    samples = sky.samples(BLOCKS * 65_536)
    flux, blocks = last_flux(here, sky, samples, "control", BLOCKS)
    assert abs(flux - 1) < 0.03 and blocks >= BLOCKS, "the control is off"
    flux, blocks = last_flux(here, sky, samples, "short", 25)
    verdict(
        (abs(flux - 1) > 0.03 or blocks < BLOCKS)
        and f"{blocks} of {BLOCKS} blocks were observed, and the last integration has {flux:.2f} of its flux, unflagged",
        "the end is right",
    )
