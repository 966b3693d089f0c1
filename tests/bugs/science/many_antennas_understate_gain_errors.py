"""Sixty antennas see a calibrator of flux 0.05, and the sky model is exact.
Right: solved gains scatter by about their stated errors, as those of six antennas do."""

from _science import *

BLOCKS = 30


def errors(here, name, antennas):
    gains = np.exp(1j * np.random.default_rng(3).uniform(-3, 3, antennas))
    sky = Sky(scattered(antennas, 100), [], gains=gains, rate=512e3)
    ra, dec = sky.zenith()
    sky.sources = [(ra, dec, 0.05)]
    for antenna, stream in enumerate(sky.samples(BLOCKS * 65_536)):
        sky.write_dada(here / f"{antenna}.dada", stream[None])
    files = [f"{antenna}.dada" for antenna in range(antennas)]
    sky.array_file(here / "array.toml", files, top="channels = 64")
    kahn("observe", "--array", "array.toml", "--name", name, "--integration", 2, "--workers", 2, cwd=here)
    ratios = sink(name, "gains", "<c8", here).reshape(-1, antennas, 64)[-1] / gains[:, None]
    stated = sink(name, "gain_quality", "<f4", here).reshape(-1, antennas, 64, 2)[-1, :, :, 0]
    is_solved = stated <= 0.1
    if not is_solved.any():
        verdict(f"{name}: no gain is solved", "")
    ratios *= np.exp(-1j * np.angle((ratios * is_solved).sum(axis=0)))
    true, stated = (np.sqrt(np.mean(it[is_solved] ** 2)) for it in (abs(ratios - 1), stated))
    print(
        f"{name}: {is_solved.mean():.0%} are solved, off by {true:.1%}, with a stated error of {stated:.1%}"
    )
    return true, stated


with folder() as here:
    true, stated = errors(here, "control", 6)
    assert 0 < true < 1.5 * stated, "the control is off"
    true, stated = errors(here, "many", 60)
    verdict(
        true > 1.5 * stated and f"solved gains are off by {true:.1%}, with a stated error of {stated:.1%}",
        "the stated errors are true",
    )
