"""Two polarisations, gains that never change, a polarised source, and one of eight antennas that stops after 30 s.
Right: the X-Y phase of the other antennas, and the beam's angle in U and V, stay as they were (or the data is flagged)."""

from _science import *

ANTENNAS, BLOCKS = 8, 120


def jump(here, sky, name, samples):
    for antenna in range(ANTENNAS):
        sky.write_dada(
            here / f"{name}{antenna}.dada",
            samples[2 * antenna :][:2, : 30 * 65_536 if (name, antenna) == ("dies", 3) else None],
        )
    target = sky.sources[1]
    sky.array_file(
        here / f"{name}.toml",
        [f"{name}{antenna}.dada" for antenna in range(ANTENNAS)],
        top="channels = 64",
        beams=[target],
    )
    kahn("observe", "--array", f"{name}.toml", "--name", name, "--integration", 10, "--workers", 2, cwd=here)
    products("uvh5", name, "out.uvh5", cwd=here)
    data = read_uvh5(here / "out.uvh5")
    ratios, phases = data.data_array[:, :, 2] / sky.visibility(data, [target]), []
    for time_ in np.unique(data.time_array):
        kept = (
            ~data.flag_array[:, :, 2]
            & ((data.time_array == time_) & (data.ant_1_array != data.ant_2_array))[:, None]
        )
        if kept.any():
            phases.append(ratios[kept].mean())
    in_u, in_v = (
        sink(name, f"stokes_{it}_0", "<f4", here).reshape(12, -1, 64)[2:, :, 1:].mean(axis=(1, 2))
        for it in "uv"
    )
    print(f"{name}: unflagged XY phase by integration:", np.angle(phases, deg=True).round())
    print(f"{name}: the beam's atan2(V, U):           ", np.degrees(np.arctan2(in_v, in_u)).round())
    return abs(np.angle(np.array(phases) / phases[0], deg=True)).max()


with folder() as here:
    # A slow rate makes two minutes of sky out of few samples.
    gains = np.exp(1j * np.random.default_rng(2).uniform(-np.pi, np.pi, 2 * ANTENNAS))
    sky = Sky(scattered(ANTENNAS, 100), [], polarisations=2, gains=gains, rate=64e3)
    ra, dec = sky.zenith()
    sky.sources = [(ra + 10, dec + 15, 0.3), (ra - 10, dec - 12, 0.1, 1.0)]
    samples = sky.samples(BLOCKS * 65_536)
    assert jump(here, sky, "control", samples) < 3, "the control is off"
    degrees = jump(here, sky, "dies", samples)
    verdict(
        degrees > 5 and f"the X-Y phase of every other antenna jumped by {degrees:.0f} degrees, unflagged",
        "the X-Y phase held",
    )
