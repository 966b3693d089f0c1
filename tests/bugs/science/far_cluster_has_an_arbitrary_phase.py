"""Two clusters of four antennas lie 12 km apart. The target is overhead, and the calibrator is 45 degrees to the east, so that
its delay leaves nothing of it between the clusters. Right: those baselines are flagged, or they show the target."""

from _science import *

FLUX = 0.02


def target(here, name, east, north):
    positions = scattered(8, 60)
    positions[4:, 0] += 12_000
    sky = Sky(positions, [], rate=32e6, gains=np.exp(1j * np.random.default_rng(4).uniform(-3, 3, 8)))
    ra, dec = sky.zenith()
    calibrator = (ra + east, dec + north, 0.3)
    sky.sources = [calibrator, (ra, dec, FLUX)]
    for antenna, stream in enumerate(sky.samples(32 * 262_144)):
        sky.write_dada(here / f"{antenna}.dada", stream[None])
    sky.array_file(
        here / "array.toml",
        [f"{antenna}.dada" for antenna in range(8)],
        model=[calibrator],
        top=f"phase_centre = {{ ra = {ra}, dec = {dec} }}",
    )
    done = kahn(
        "observe",
        "--array",
        "array.toml",
        "--integration",
        8,
        "--name",
        name,
        "--workers",
        2,
        cwd=here,
        check=False,
    )
    if done.returncode == 2 and east:
        verdict(None, f"refused: {done.stderr.strip()}")
    assert done.returncode == 0, done.stderr
    said = done.stdout
    products("uvh5", name, "out.uvh5", cwd=here)
    data = read_uvh5(here / "out.uvh5")
    between = (
        (data.ant_1_array < 4) & (data.ant_2_array >= 4) & (data.time_array > np.unique(data.time_array)[1])
    )
    kept = between[:, None] & ~data.flag_array[:, :, 0]
    share = kept.sum() / between.sum() / 256
    gains = sink(name, "gains", "<c8", here).reshape(-1, 8, 256)[-1, :, 1:] / sky.gains[:, None]
    off = np.median(abs(np.angle(gains[4:].mean(axis=0) / gains[:4].mean(axis=0), deg=True)))
    error = np.median(
        sink(name, "gain_quality", [("error", "<f4"), ("weights", "<u4")], here)["error"][-8 * 256 :]
    )
    print(
        f"{name}: between the clusters {share:.0%} is unflagged; their gains' phases are {off:.0f} degrees apart from the truth, "
        f"with a stated error of {error:.1%};",
        next(line for line in said.splitlines() if line.startswith("gains:")),
    )
    if east and kept.any():
        print(
            f"    the target there has {data.data_array[:, :, 0][kept].mean() / FLUX:.2f} of its visibility"
        )
    return share, off


with folder() as here:
    share, off = target(here, "control", 0, 45)
    assert share > 0.9 and off < 5, "the control, whose calibrator is to the north, is off"
    share, off = target(here, "east", 50, 0)
    verdict(
        share > 0.1
        and off > 15
        and f"{share:.0%} of the long baselines' data passes as calibrated, though it is {off:.0f} degrees off",
        "what is not flagged is right",
    )
