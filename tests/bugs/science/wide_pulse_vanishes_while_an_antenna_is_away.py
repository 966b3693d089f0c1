"""Five pulses of 150 ms reach four antennas, with a signal-to-noise ratio of about 24. At each, one antenna has a gap of
0.3 or 0.5 s. The other three still show the pulses plainly, so they must be found. The control has no gaps."""

import numpy as np
from _science import Sky, folder, kahn, sink, verdict
from kahn.radio import CANDIDATE
from scipy import fft

RATE, CENTRE, MEASURE, WIDTH, TIMES = 2.5e6, 150e6, 50, 0.15, (2.5, 4.53, 6.57, 8.6, 10.64)
BLOCK, COUNT = 262_144, 1 << 25
sky = Sky([[0, 0, 0], [1, 0, 0], [0, 1, 0], [1, 1, 0]], [])
bursts, length = np.zeros(COUNT, np.complex64), int(WIDTH * RATE)
for time in TIMES:
    bursts[int(time * RATE) :][:length] = 1.14 * sky.noise(length)
offsets = fft.fftfreq(COUNT, 1 / RATE)
turns = 4.148808e15 * MEASURE * (1 / (CENTRE + offsets) + offsets / (CENTRE + RATE / 2) ** 2)
samples = 12 * sky.noise(4, COUNT) + fft.ifft(fft.fft(bursts) * np.exp(2j * np.pi * turns).astype("c8"))


def found(gap_blocks):
    for time in TIMES:
        samples[0, int(time * RATE / BLOCK) * BLOCK :][: gap_blocks * BLOCK] = 0
    with folder() as here:
        names = [f"{antenna}.dada" for antenna in range(len(samples))]
        for name, stream in zip(names, samples):
            sky.write_dada(here / name, stream[None])
        sky.array_file(here / "array.toml", names)
        kahn("observe", "--array", "array.toml", "--workers", 1, cwd=here)
        candidates = sink("observation", "candidates", CANDIDATE, here)
    pulses = candidates[candidates["confirmed"] == 1]
    print(f"gaps of {gap_blocks} blocks: pulses at {pulses['time'].round(1)} s, S/N {pulses['snr'].round(1)}")
    return sum(any(abs(pulses["time"] - time) < 0.3) for time in TIMES)


assert found(0) == len(TIMES), "the control failed"
missed = sum(len(TIMES) - found(gap_blocks) for gap_blocks in (3, 5))
verdict(missed and f"{missed} of {2 * len(TIMES)} pulses have no candidate and no dump", "all are found")
