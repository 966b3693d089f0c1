"""A radar's chirp rises through the band 25 or 40 times a second, which no dispersed pulse does.
Right: it is flagged, as one rising chirp in each block is, and no pulse is confirmed."""

from _science import *
from kahn.radio.manifest import CANDIDATE

ANTENNAS, BLOCKS, CLEAN, FLUX = 5, 20, 12, 0.2


def observe(here, sky, samples, name, period, amplitude):
    phase = np.arange((BLOCKS - CLEAN) * 262_144) / sky.rate % period / period
    chirp = amplitude * np.exp(1j * np.pi * sky.rate * period * (phase - 0.5) ** 2)
    # It comes from the eastern horizon.
    for antenna, turn in enumerate(np.exp(2j * np.pi * sky.positions[:, 0] * sky.centre / LIGHT)):
        stream = samples[antenna].copy()
        stream[CLEAN * 262_144 :] += chirp * turn
        sky.write_dada(here / f"{antenna}.dada", stream[None])
    kahn("observe", "--array", "array.toml", "--integration", 4, "--name", name, "--workers", 2, cwd=here)
    products("uvh5", name, "out.uvh5", cwd=here)
    data = read_uvh5(here / "out.uvh5")
    is_late = data.time_array >= np.unique(data.time_array)[CLEAN // 4]
    late = is_late & (data.ant_1_array != data.ant_2_array)
    kept = ~data.flag_array[:, :, 0] & late[:, None]
    share = kept.sum() / late.sum() / 256
    off = np.median(abs(data.data_array[:, :, 0] - sky.visibility(data))[kept]) / FLUX if kept.any() else 0
    pulses = int(sink(name, "candidates", CANDIDATE, here)["confirmed"].sum())
    story = (
        f"a chirp of {amplitude} every {period * 1e3:.0f} ms leaves {share:.0%} unflagged, "
        f"off by {off:.0%} of the source's flux, and {pulses} confirmed pulses"
    )
    print(story)
    return [story] if share > 0.1 and off > 0.3 or pulses else []


with folder() as here:
    sky = Sky(scattered(ANTENNAS, 50), [])
    sky.sources = [(*sky.zenith(), FLUX)]
    samples = sky.samples(BLOCKS * 262_144)
    sky.array_file(here / "array.toml", [f"{antenna}.dada" for antenna in range(ANTENNAS)])
    assert not observe(here, sky, samples, "control", 262_144 / sky.rate, 8), "the control is off"
    wrong = observe(here, sky, samples, "faint", 0.04, 8) + observe(here, sky, samples, "loud", 0.025, 32)
    verdict("; ".join(wrong), "rising chirps are flagged")
