"""One of eight antennas' phase jumps by 90 degrees, under a calibrator so faint that a fit takes a dozen integrations.
Right: as under a bright one, its visibilities are flagged from the jump until its gain is solved again."""

from _science import *

ANTENNAS, BLOCKS, JUMP, INTEGRATION = 8, 260, 180, 2


def wrong_integrations(here, name, flux):
    gains = np.exp(1j * np.random.default_rng(3).uniform(-3, 3, ANTENNAS))
    sky = Sky(scattered(ANTENNAS, 100), [], gains=gains, rate=512e3)
    ra, dec = sky.zenith()
    sky.sources = [(ra, dec, flux)]
    samples = sky.samples(BLOCKS * 65_536)
    samples[0, JUMP * 65_536 :] *= 1j
    for antenna, stream in enumerate(samples):
        sky.write_dada(here / f"{antenna}.dada", stream[None])
    top = f"channels = 64\nphase_centre = {{ ra = {ra}, dec = {dec} }}"
    sky.array_file(here / "array.toml", [f"{antenna}.dada" for antenna in range(ANTENNAS)], top=top)
    options = "--name", name, "--integration", INTEGRATION, "--workers", 2
    kahn("observe", "--array", "array.toml", *options, cwd=here)
    products("uvh5", name, "out.uvh5", cwd=here)
    data, rows = read_uvh5(here / "out.uvh5"), []
    # The source is at the phase centre, so every phase should be 0.
    for time_ in np.unique(data.time_array):
        own = (data.time_array == time_) & (data.ant_1_array == 0) & (data.ant_2_array != 0)
        kept = ~data.flag_array[own, :, 0]
        mean = data.data_array[own, :, 0][kept].sum()
        rows.append((kept.mean(), abs(np.angle(mean, deg=True))))
    shares, degrees = np.array(rows).T
    is_wrong, jump = (shares > 0.25) & (degrees > 45), JUMP // INTEGRATION
    assert not is_wrong[jump - 20 : jump].any(), "it was wrong before the jump"
    if shares[jump - 20 : jump].mean() < 0.5:
        verdict(f"{name}: gains that can be solved are flagged", "")
    print(f"{name}: after the jump, unflagged shares {shares[jump:][:20].round(1)}")
    print(f"{name}: and their phases {degrees[jump:][:20].round()}")
    return int(is_wrong[jump:].sum())


with folder() as here:
    assert wrong_integrations(here, "control", 0.2) == 0, "the control is off"
    count = wrong_integrations(here, "faint", 0.018)
    verdict(
        count > 1
        and f"{count} integrations are unflagged, and a right angle off, with a stated error under 10%",
        "the jump is flagged",
    )
