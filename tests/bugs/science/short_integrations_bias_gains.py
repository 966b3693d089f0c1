"""Eight antennas over 1.2 km at 1.4 GHz see a calibrator of flux 0.03, with kahn's own choice of integration, or 2 blocks.
Right: the visibilities that are not flagged give the source's flux within 10%, as they do with a longer integration."""

from _science import *

FLUX, BLOCKS = 0.03, 72


def observe(here, sky, name, *options):
    done = kahn(
        "observe", "--array", "array.toml", "--name", name, "--workers", 2, *options, cwd=here, check=False
    )
    if done.returncode == 2:
        print(f"{name}: refused: {done.stderr.strip()}")
        return None
    assert done.returncode == 0, done.stderr
    products("uvh5", name, f"{name}.uvh5", cwd=here)
    data = read_uvh5(here / f"{name}.uvh5")
    late = (data.time_array >= np.median(data.time_array)) & (data.ant_1_array != data.ant_2_array)
    kept = ~data.flag_array[:, :, 0] & late[:, None]
    blocks = round(data.integration_time[0] / 0.1048576)
    if kept.sum() < 0.05 * late.sum() * 256:
        print(f"{name}: {blocks} blocks an integration; nearly all is flagged")
        return None
    # The source is at the phase centre, so its visibility is its flux.
    ratio = data.data_array[:, :, 0][kept].mean().real / FLUX
    gains = sink(name, "gains", "<c8", here).reshape(-1, 8, 256)[-1]
    errors = sink(name, "gain_quality", [("error", "<f4"), ("weights", "<u4")], here).reshape(-1, 8, 256)[-1][
        "error"
    ]
    good = errors <= 0.1
    print(
        f"{name}: {blocks} blocks an integration; {kept.sum() / late.sum() / 256:.0%} of the second half is unflagged; "
        f"flux over true {ratio:.3f}; good gains over true {np.median(abs(gains[good])):.3f}, "
        f"with a stated error of {np.median(errors[good]):.3f}"
    )
    return ratio


with folder() as here:
    sky = Sky(
        scattered(8, 1200), [], centre=1.4e9, gains=np.exp(1j * np.random.default_rng(2).uniform(-3, 3, 8))
    )
    ra, dec = sky.zenith()
    sky.sources = [(ra + 3, dec + 4, FLUX)]
    for antenna, stream in enumerate(sky.samples(BLOCKS * 262_144)):
        sky.write_dada(here / f"{antenna}.dada", stream[None])
    sky.array_file(
        here / "array.toml",
        [f"{antenna}.dada" for antenna in range(8)],
        top=f"phase_centre = {{ ra = {ra + 3}, dec = {dec + 4} }}",
    )
    control = observe(here, sky, "control", "--integration", 18)
    assert abs(control - 1) < 0.05, "the control is off"
    ratios = {
        name: observe(here, sky, name, *options)
        for name, options in (("default", ()), ("short", ("--integration", 2)))
    }
    wrong = {
        name: round(float(ratio), 2)
        for name, ratio in ratios.items()
        if ratio is not None and abs(ratio - 1) > 0.1
    }
    verdict(
        wrong and f"the unflagged flux over the true one is {wrong}; the control has {control:.2f}",
        "what is not flagged has the true flux",
    )
