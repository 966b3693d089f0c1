"""Two polarisations and a polarised source. One of six antennas' Y drifts by 180 degrees, and all other gains never change.
Right: the X-Y phase of the other antennas "stays the same all night" (docs/arrays.md), or the data is flagged."""

from _science import *

ANTENNAS, BLOCKS = 6, 100


def turn(here, sky, name, samples):
    for antenna in range(ANTENNAS):
        sky.write_dada(here / f"{antenna}.dada", samples[2 * antenna :][:2])
    kahn("observe", "--array", "array.toml", "--name", name, "--integration", 2, "--workers", 2, cwd=here)
    products("uvh5", name, "out.uvh5", cwd=here)
    data = read_uvh5(here / "out.uvh5")
    ratios = data.data_array[:, :, 2] / sky.visibility(data, sky.sources[1:])
    others, phases = (data.ant_1_array != data.ant_2_array) & (data.ant_1_array != 0), []
    for times in np.array_split(np.unique(data.time_array), 10):
        kept = ~data.flag_array[:, :, 2] & (others & np.isin(data.time_array, times))[:, None]
        phases += [ratios[kept].mean()] if kept.any() else []
    degrees = np.angle(np.array(phases) / phases[0], deg=True)
    print(f"{name}: the other antennas' unflagged XY phase:", degrees.round())
    return abs(degrees).max()


with folder() as here:
    # A slow rate makes 100 s of sky out of few samples.
    sky = Sky(scattered(ANTENNAS, 100), [], polarisations=2, rate=64e3)
    ra, dec = sky.zenith()
    sky.sources = [(ra + 10, dec + 15, 0.3), (ra - 10, dec - 12, 0.1, 1.0)]
    sky.array_file(here / "array.toml", [f"{it}.dada" for it in range(ANTENNAS)], top="channels = 64")
    samples = sky.samples(BLOCKS * 65_536)
    assert turn(here, sky, "control", samples) < 3, "the control is off"
    samples[1] *= np.exp(1j * np.linspace(0, np.pi, samples.shape[1], dtype="f4"))
    degrees = turn(here, sky, "drifts", samples)
    verdict(
        degrees > 5 and f"the X-Y phase of the steady antennas turned by {degrees:.0f} degrees, unflagged",
        "the X-Y phase held",
    )
