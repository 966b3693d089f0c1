"""Five live antennas are fed, and one of them ends six blocks before the others, which ends the observation.
Right: the weights and the last integration cover the blocks that were correlated, so its unflagged flux is the true one."""

from _science import *

ANTENNAS, SHORT, LONG = 5, 18, 24


def last_flux(here, sky, samples, name, blocks):
    options = ["observe", "--array", "array.toml", "--integration", 8, "--name", name]
    kahn(*options, "--submit", cwd=here)
    for antenna, stream in enumerate(samples):
        raw = (
            stream[: (SHORT if antenna == 2 else blocks) * 262_144].view("f4").round().astype("i1").tobytes()
        )
        subprocess.run(
            [KAHN, "feed", name, f"antenna_{antenna}"], input=raw, cwd=here, check=True, capture_output=True
        )
    kahn(*options, "--workers", 2, cwd=here)
    said = products("uvh5", name, "out.uvh5", cwd=here).stderr.strip()
    data = read_uvh5(here / "out.uvh5")
    kept = (
        ~data.flag_array[:, :, 0]
        & ((data.time_array == data.time_array.max()) & (data.ant_1_array != data.ant_2_array))[:, None]
    )
    flux = float((data.data_array[:, :, 0] / sky.visibility(data))[kept].mean().real) if kept.any() else 1.0
    print(
        f"{name}: {saved(name, 'verdicts', here)} blocks were observed, and {saved(name, 'weights_0', here) / ANTENNAS / 256:g} have weights; "
        f"the last integration is said to last {data.integration_time[-1]:.2f} s, and its {kept.sum()} unflagged "
        f"visibilities have {flux:.2f} of the true flux; {said}"
    )
    return flux


with folder() as here:
    sky = Sky(scattered(ANTENNAS, 50), [])
    sky.sources = [(*sky.zenith(), 0.3)]
    samples = sky.samples(LONG * 262_144)
    sky.array_file(here / "array.toml", ['{ kind = "live" }'] * ANTENNAS, top="start = 2024-03-05T14:00:00Z")
    kahn("init", cwd=here)
    assert abs(last_flux(here, sky, samples, "control", SHORT) - 1) < 0.03, "the control is off"
    flux = last_flux(here, sky, samples, "uneven", LONG)
    verdict(
        abs(flux - 1) > 0.03
        and f"every baseline of the last integration has {flux:.2f} of its flux, unflagged",
        "the last integration is right",
    )
