"""In the default band, twelve pulses of 4 ms and DM 68 come 89 ms apart, too faint to saturate anything.
Right: each is a confirmed candidate and is dumped, at a signal-to-noise ratio of 1,500 as at 400."""

from _science import *
from kahn.radio import CANDIDATE
from scipy import fft

ANTENNAS, SAMPLES, MEASURE, WIDTH = 4, 10_485_760, 68, 0.004
TIMES = 1 + 0.0893 * np.arange(12)


def found(here, sky, name, flux):
    """`flux` is a pulse's power before dispersion, over one antenna's noise."""
    pulses, length = np.zeros(SAMPLES, np.complex64), int(WIDTH * sky.rate)
    for start in (TIMES * sky.rate).astype(int):
        pulses[start : start + length] = np.sqrt(flux) * sky.noise(length)
    hertz, top = sky.centre + np.fft.fftfreq(SAMPLES, 1 / sky.rate), sky.centre + sky.rate * 127 / 256
    turns = 4.148808e15 * MEASURE * (hertz - top) ** 2 / (hertz * top**2)
    pulses = fft.ifft(fft.fft(pulses) * np.exp(2j * np.pi * (turns % 1)).astype(np.complex64))
    for antenna in range(ANTENNAS):
        sky.write_dada(here / f"{antenna}.dada", 16 * (sky.noise(SAMPLES) + pulses)[None])
    kahn("observe", "--array", "array.toml", "--name", name, "--workers", 2, cwd=here)
    candidates = sink(name, "candidates", CANDIDATE, here)
    real = candidates[(candidates["confirmed"] == 1) & (abs(candidates["measure"] - MEASURE) < 3)]
    ratios = [int(real["snr"][abs(real["time"] - at - WIDTH / 2) < 0.01].max(initial=0)) for at in TIMES]
    weight = sink(name, "summed_0", "u1", here).reshape(-1, ANTENNAS * 256)[13:19].mean()
    print(
        f"{name}: signal-to-noise ratios {ratios}; in the middle of the train {1 - weight:.0%} of the data is flagged"
    )
    return np.count_nonzero(ratios)


with folder() as here:
    sky = Sky(scattered(ANTENNAS, 0.01), [])
    sky.array_file(here / "array.toml", [f"{antenna}.dada" for antenna in range(ANTENNAS)])
    assert found(here, sky, "control", 1.0) == 12, "the control is off"
    count = found(here, sky, "bright", 4.0)
    verdict(
        count < 12
        and f"only {count} of 12 bright pulses are candidates; all 12 are at a quarter of the brightness",
        "all are found",
    )
