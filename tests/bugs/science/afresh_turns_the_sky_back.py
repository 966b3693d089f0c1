"""Forty seconds into a night, `--mend --afresh` restarts the solvers, or the beamformers, from their first state.
Right: the mend is refused, or the later visibilities and the beam still follow the sky, as after a plain mend."""

from _science import *

ANTENNAS = 6


def after_mend(here, sky, name, *afresh):
    """The unflagged flux and the beam's power on the source at the end, over what they should be."""
    options = ["observe", "--array", "array.toml", "--integration", 4, "--pace", 15, "--name", name]
    with started(*options, "--workers", 2, cwd=here) as night:
        until(lambda: saved(name, "weights_0", here) >= 40 * ANTENNAS * 64)
        done = kahn(*options, "--mend", "--submit", *afresh, cwd=here, check=False)
        assert done.returncode in (0, 2) and night.wait(120) == 0, done.stderr
    products("uvh5", name, "out.uvh5", cwd=here)
    data = read_uvh5(here / "out.uvh5")
    kept = (
        ~data.flag_array[:, :, 0]
        & ((data.time_array == data.time_array.max()) & (data.ant_1_array != data.ant_2_array))[:, None]
    )
    flux = float((data.data_array[:, :, 0] / sky.visibility(data))[kept].mean().real) if kept.any() else 1.0
    beam = sink(name, "beam_0", "<f4", here).reshape(-1, 8 * 64 * 64).mean(axis=1)
    print(
        f"{name}: mend exits {done.returncode}; at the end the unflagged flux is {flux:.2f} and the beam {beam[-1] / beam[1]:.2f} of the truth"
    )
    return max(abs(flux - 1), abs(beam[-1] / beam[1] - 1))


with folder() as here:
    # A slow rate makes two minutes of sky out of few samples.
    sky = Sky(scattered(ANTENNAS, 200), [], rate=64e3)
    ra, dec = sky.zenith()
    sky.sources = [(ra + 10, dec + 15, 0.3)]
    for antenna, stream in enumerate(sky.samples(120 * 65_536)):
        sky.write_dada(here / f"{antenna}.dada", stream[None])
    sky.array_file(
        here / "array.toml",
        [f"{antenna}.dada" for antenna in range(ANTENNAS)],
        top="channels = 64",
        beams=sky.sources,
    )
    assert after_mend(here, sky, "control") < 0.03, "the control is off"
    wrong = [
        stage
        for stage in ("solver", "beamformer")
        if after_mend(here, sky, stage, "--afresh", f"{stage}_*") > 0.05
    ]
    verdict(
        wrong
        and f"after --afresh of {' or '.join(wrong)}, the rest of the night is for the sky of an earlier time, unflagged",
        "the sky is followed",
    )
