"""Eight antennas' phases drift by up to 3 degrees an integration, as when receivers warm up, and then stand still. The calibrator
measures a channel's gain to about 10% in an integration. The line that followed the drift is kept long after the drift has ended,
with an error of over 10%, so steady gains that a plain mean solves have no weight for dozens of integrations.
Right: from 12 to 27 integrations after the drift, nine tenths of the baselines have weight, and their errors are within twice the
stated ones. The control has no drift."""

from _science import *

ANTENNAS, INTEGRATIONS, STOP, CHANNELS = 8, 52, 25, 64
sky = Sky(scattered(ANTENNAS, 30), [], rate=4e4)
sky.sources = [(*sky.zenith(), 0.06)]
samples = sky.samples(INTEGRATIONS * 2 * 65_536).reshape(ANTENNAS, INTEGRATIONS * 16, -1)
times = np.minimum((np.arange(INTEGRATIONS * 16) + 0.5) / 16, STOP)


def trial(here, name, degrees):
    true = np.exp(1j * np.radians(np.linspace(-degrees, degrees, ANTENNAS))[:, None] * times).astype("c8")
    for antenna in range(ANTENNAS):
        sky.write_dada(here / f"{antenna}.dada", (samples[antenna] * true[antenna, :, None]).reshape(1, -1))
    sky.array_file(here / "array.toml", [f"{a}.dada" for a in range(ANTENNAS)], top=f"channels = {CHANNELS}")
    kahn("observe", "--array", "array.toml", "--name", name, "--integration", 2, "--workers", 1, cwd=here)
    applied, (i, j) = np.s_[STOP + 10 : INTEGRATIONS - 2, :, 1:], np.triu_indices(ANTENNAS, 1)
    left = true[:, -1:] / sink(name, "gains", "<c8", here).reshape(-1, ANTENNAS, CHANNELS)[applied]
    errors = sink(name, "gain_quality", "<f4", here).reshape(-1, ANTENNAS, CHANNELS, 2)[..., 0][applied]
    weights = sink(name, "weights_0", "u1", here).reshape(-1, 2, ANTENNAS, CHANNELS).any(axis=1)
    weights = weights[STOP + 12 :, :, 1:]
    kept = weights[:, i] & weights[:, j]
    off, stated = abs(left[:, i] * left[:, j].conj() - 1)[kept], np.hypot(errors[:, i], errors[:, j])[kept]
    ratio = np.sqrt(np.mean((off / stated) ** 2))
    print(
        f"{name}: {kept.mean():.0%} has weight, and is off by {np.sqrt(np.mean(off**2)):.1%}, or {ratio:.2f} stated errors"
    )
    return (kept.mean() < 0.9 and f"{1 - kept.mean():.0%} of the steady data has no weight") or (
        ratio > 2 and f"errors are {ratio:.1f} times the stated ones"
    )


with folder() as here:
    if trial(here, "control", 0):
        print("the control failed")
        sys.exit(2)
    verdict(trial(here, "settled", 3), "gains that have settled are solved")
