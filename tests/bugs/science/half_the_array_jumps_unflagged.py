"""Four of eight antennas' phases jump together by 17 degrees, as when one rack's clock slips. The calibrator measures a channel's gain to
about 10% in an integration, and the band's to under 2%.
Right: from the third integration after the jump, what is unflagged is within its bound and the tolerance of 20%, and the baselines have
weight at the end. The control has no jump."""

from _science import *

ANTENNAS, INTEGRATIONS, JUMP, CHANNELS = 8, 60, 25, 64
sky = Sky(scattered(ANTENNAS, 30), [], rate=4e4)
sky.sources = [(*sky.zenith(), 0.06)]
samples = sky.samples(INTEGRATIONS * 2 * 65_536)


def trial(here, name, degrees):
    """The integrations that pass though they are wrong, and the share of those baselines' last data that is unflagged."""
    for antenna, stream in enumerate(samples.copy()):
        stream[JUMP * 2 * 65_536 :] *= np.exp(1j * np.radians(degrees * (antenna < 4)))
        sky.write_dada(here / f"{antenna}.dada", stream[None])
    top = "channels = {}\nphase_centre = {{ ra = {}, dec = {} }}".format(CHANNELS, *sky.zenith())
    sky.array_file(here / "array.toml", [f"{antenna}.dada" for antenna in range(ANTENNAS)], top=top)
    kahn("observe", "--array", "array.toml", "--name", name, "--integration", 2, "--workers", 1, cwd=here)
    products("uvh5", name, f"{name}.uvh5", cwd=here)
    data = read_uvh5(here / f"{name}.uvh5")
    own = (data.ant_1_array < 4) & (data.ant_2_array >= 4)
    values, kept = (it[own].reshape(INTEGRATIONS, -1) for it in (data.data_array, ~data.flag_array))
    # The source is at the phase centre, so every phase should be 0. The mean over the band has little noise.
    off, shares = abs(np.angle((values * kept).sum(axis=1))), kept.mean(axis=1)
    bounds = sink(name, "gain_bounds", "<f4", here).reshape(-1, ANTENNAS, CHANNELS)[:, :, 1:]
    stated = np.hypot(*(np.median(half, axis=(1, 2)) for half in np.split(bounds, 2, axis=1)))
    wrong = [n for n in range(JUMP + 2, INTEGRATIONS) if shares[n] > 0.25 and off[n] > min(stated[n], 0.2)]
    for n in range(JUMP - 1, JUMP + 18):
        print(f"{name} {n}: {shares[n]:.0%} unflagged, off by {off[n]:.1%}, stated {stated[n]:.1%}")
    return wrong, shares[-5:].mean()


with folder() as here:
    wrong, share = trial(here, "control", 0)
    if wrong or share < 0.8:
        print("the control failed")
        sys.exit(2)
    wrong, share = trial(here, "jump", 17)
    verdict(
        (wrong and f"{len(wrong)} integrations pass beyond their bounds or the tolerance")
        or (share < 0.8 and "the baselines do not get their weight back"),
        "the jump is flagged until it is solved",
    )
