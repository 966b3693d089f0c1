"""With `echo_gap = 0.05`, two pulses that are 0.6 s apart must be two candidates, and both be dumped. The gap is counted
in whole blocks, which with 1,024 channels last 0.42 s. The control has no `echo_gap`."""

import numpy as np
from _science import Sky, folder, kahn, sink, verdict
from kahn.radio import CANDIDATE
from scipy import fft

RATE, CENTRE, MEASURE, TIMES, WIDTH = 2.5e6, 150e6, 100, (3.37, 3.97), 0.01

sky, count = Sky([[0, 0, 0]], []), 1 << 24
bursts = np.zeros(count, np.complex64)
for time in TIMES:
    bursts[int(time * RATE) :][: int(WIDTH * RATE)] = 8 * sky.noise(int(WIDTH * RATE))
offsets = fft.fftfreq(count, 1 / RATE)
turns = 4.148808e15 * MEASURE * (1 / (CENTRE + offsets) + offsets / (CENTRE + RATE / 2) ** 2)
samples = 12 * sky.noise(count) + fft.ifft(fft.fft(bursts) * np.exp(2j * np.pi * turns).astype(np.complex64))


def pulses(gap):
    with folder() as here:
        sky.write_dada(here / "0.dada", samples[None])
        sky.array_file(here / "array.toml", ["0.dada"], end=f"[search]\necho_gap = {gap}")
        kahn("observe", "--array", "array.toml", "--channels", 1024, "--workers", 1, cwd=here)
        found = sink("observation", "candidates", CANDIDATE, here)
        dumped = np.flatnonzero(sink("observation", "verdicts", "u1", here))
    times = found["time"][found["confirmed"] == 1]
    print(f"echo_gap {gap}: pulses at {times.round(2)} s; blocks {dumped} are dumped")
    return len(times)


assert pulses(0) == 2, "the control failed"
verdict(pulses(0.05) != 2 and "a pulse 12 times `echo_gap` from another was lost", "both pulses were found")
