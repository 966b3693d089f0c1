"""The only calibrator sets about ten minutes into a night of an hour, while the antennas' phases drift by up to 2 degrees a minute.
Right: once the gains have gone unsolved for long, their stated error grows, and the products flag the data or warn."""

from _science import *

ANTENNAS, BLOCKS, RATE = 5, 540, 1e4


def last_integration(here, name, sets):
    sky = Sky(scattered(ANTENNAS, 12), [], rate=RATE)
    ra, dec = sky.zenith()
    # On the equator, a source sets at an hour angle of 90 degrees.
    calibrator, target = (ra - (87.5 if sets else 30), 0.0, 0.3), (ra + 7, dec, 0.01)
    sky.sources = [calibrator, target]
    samples = sky.samples(BLOCKS * 65_536)
    if sets:
        sky.sources = [target]
        down = int(RATE * np.argmax(sky.direction(*calibrator[:2], np.arange(900))[:, 2] < 0))
        samples[:, down:] = sky.samples(BLOCKS * 65_536)[:, down:]
    minutes = np.arange(samples.shape[1], dtype="f4") / np.float32(60 * RATE)
    for antenna, drift in enumerate(np.radians([-2, -1, 0, 1, 2], dtype="f4")):
        sky.write_dada(here / f"{antenna}.dada", (samples[antenna] * np.exp(1j * drift * minutes))[None])
    sky.array_file(
        here / "array.toml",
        [f"{antenna}.dada" for antenna in range(ANTENNAS)],
        model=[calibrator],
        top="channels = 64",
    )
    said = kahn(
        "observe", "--array", "array.toml", "--name", name, "--integration", 10, "--workers", 2, cwd=here
    ).stdout
    warned = products("uvh5", name, "out.uvh5", cwd=here).stderr
    data = read_uvh5(here / "out.uvh5")
    late = data.time_array > data.time_array.max() - 200 / 86_400
    kept = ~data.flag_array[:, :, 0] & (late & (data.ant_1_array != data.ant_2_array))[:, None]
    gains = sink(name, "gains", "<c8", here).reshape(-1, ANTENNAS, 64)[-1, :, 1:]
    error = np.median(
        sink(name, "gain_quality", [("error", "<f4"), ("weights", "<u4")], here)["error"][-ANTENNAS * 64 :]
    )
    true = np.exp(1j * np.radians([-2, -1, 0, 1, 2]) * float(minutes[-1]))[:, None]
    off = np.degrees(np.angle((gains[0] / true[0] / (gains[1] / true[1])).mean()))
    share = kept.sum() / (late & (data.ant_1_array != data.ant_2_array)).sum() / 64
    print(
        f"{name}: at the end {share:.0%} is unflagged; baseline 0-1 is off by {off:.0f} degrees; the stated error is {error:.3f}"
    )
    print("   ", next(line for line in said.splitlines() if line.startswith("gains:")), "|", warned.strip())
    return share, abs(off), error, "warning" in warned


with folder() as here:
    share, off, *_ = last_integration(here, "control", sets=False)
    assert share > 0.9 and off < 5, "the control is off"
    share, off, error, is_warned = last_integration(here, "sets", sets=True)
    verdict(
        share > 0.5
        and off > 20
        and not is_warned
        and f"some 50 minutes after the calibrator set, {share:.0%} of the data passes as calibrated with a stated error of {error:.1%}, "
        f"though it is {off:.0f} degrees off",
        "stale gains are flagged or warned of",
    )
