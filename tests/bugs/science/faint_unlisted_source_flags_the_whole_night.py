"""Eight antennas see a bright calibrator, and a source of a fifth of its flux that the array file does not list. The gains come out
within 5% of the truth. Right: most of them count as solved, which takes an error of up to 10%, and the data has weight."""

from _science import *

ANTENNAS, INTEGRATIONS, BLOCKS, FLUX = 8, 8, 2, 0.3


def trial(here, name, share):
    gains = np.exp(1j * np.random.default_rng(2).uniform(-3, 3, ANTENNAS))
    sky = Sky(scattered(ANTENNAS, 80), [], gains=gains)
    ra, dec = sky.zenith()
    sky.sources = [(ra, dec, FLUX), (ra + 17, dec + 11, share * FLUX)]
    for antenna, stream in enumerate(sky.samples(INTEGRATIONS * BLOCKS * 262_144)):
        sky.write_dada(here / f"{antenna}.dada", stream[None])
    sky.array_file(here / "array.toml", [f"{a}.dada" for a in range(ANTENNAS)], model=sky.sources[:1])
    kahn(
        "observe", "--array", "array.toml", "--name", name, "--integration", BLOCKS, "--workers", 1, cwd=here
    )
    ratios = sink(name, "gains", "<c8", here).reshape(-1, ANTENNAS, 256)[-1, :, 10:120] / gains[:, None]
    ratios *= np.exp(-1j * np.angle(ratios.sum(axis=0)))
    true = np.sqrt(np.mean(abs(ratios - 1) ** 2))
    stated = np.median(sink(name, "gain_quality", "<f4", here).reshape(-1, ANTENNAS, 256, 2)[-1, :, :, 0])
    kept = sink(name, "weights_0", "u1", here).reshape(INTEGRATIONS, -1)[-3:].mean()
    print(
        f"{name}: gains are off by {true:.1%}, and state {stated:.1%}; {kept:.0%} of the last data has weight"
    )
    return true, stated, kept


with folder() as here:
    if trial(here, "control", 0)[2] < 0.9:
        print("the control fails")
        sys.exit(2)
    true, stated, kept = trial(here, "unlisted", 0.2)
    verdict(
        true < 0.07
        and kept < 0.5
        and f"gains that are good to {true:.0%} state {stated:.0%}, and {1 - kept:.0%} of the data is flagged",
        "good data has weight",
    )
