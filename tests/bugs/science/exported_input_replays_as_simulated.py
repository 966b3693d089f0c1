"""Real antennas' samples are fed to a night, taken out with `export --input --vdif`, and played with `observe --input`.
Right: with the same array file, the replay gives the visibilities that the night gave (or it is refused)."""

from _science import *

ANTENNAS, BLOCKS = 6, 32


def flux(here, job, sky, target):
    """The target's flux over the true one, from the visibilities that are not flagged."""
    products("uvh5", job, "out.uvh5", cwd=here)
    data = read_uvh5(here / "out.uvh5")
    kept = ~data.flag_array[:, :, 0] & (data.ant_1_array != data.ant_2_array)[:, None]
    models = np.stack([sky.visibility(data, [source])[kept] for source in sky.sources], axis=1)
    found = np.linalg.lstsq(models, data.data_array[:, :, 0][kept])[0].real[sky.sources.index(target)]
    wideband = json.loads(sink(job, "manifest", "u1", here).tobytes())["wideband"]
    print(
        f"{job}: wideband {wideband}; {kept.sum()} unflagged visibilities; the target has {found:.2f} of its flux"
    )
    return found


with folder() as here:
    sky = Sky(scattered(ANTENNAS, 250), [])
    ra, dec = sky.zenith()
    target = (ra - 25, dec - 15, 0.05)
    sky.sources = [(ra + 20, dec + 25, 0.4), target]
    sky.array_file(
        here / "array.toml",
        ['{ kind = "live" }'] * ANTENNAS,
        beams=[target],
        top="start = 2024-03-05T14:00:00Z",
    )
    night = ["observe", "--array", "array.toml", "--integration", 8]
    kahn("init", cwd=here)
    kahn(*night, "--name", "night", "--submit", cwd=here)
    for antenna, stream in enumerate(sky.samples(BLOCKS * 262_144)):
        raw = stream.view(np.float32).round().clip(-127, 127).astype("i1").tobytes()
        subprocess.run(
            [KAHN, "feed", "night", f"antenna_{antenna}"],
            input=raw,
            cwd=here,
            check=True,
            capture_output=True,
        )
    kahn("export", "night", "taken", "--input", "--vdif", cwd=here)
    kahn(*night, "--name", "night", "--workers", 2, cwd=here)
    live = flux(here, "night", sky, target)
    assert abs(live - 1) < 0.15, "the control is off"
    done = kahn(*night, "--name", "replay", "--input", "taken", "--workers", 2, cwd=here, check=False)
    if done.returncode == 2:
        verdict(None, f"refused: {done.stderr.strip()}")
    assert done.returncode == 0, done.stderr
    print("the replay said:", done.stderr.strip())
    again = flux(here, "replay", sky, target)
    same = all(
        np.array_equal(*(sink(job, name, "u1", here) for job in ("night", "replay")))
        for name in ("gains", "beam_0")
    )
    verdict(
        not same
        and f"the replay has other gains and beams; the target has {again:.2f} of its flux, and had {live:.2f} in the night",
        "the replay gives what the night gave",
    )
