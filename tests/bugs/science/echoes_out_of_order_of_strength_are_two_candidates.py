"""With `echo_gap = 0.2`, three pulses follow each other at 0.15 s, so they are one candidate. The middle one is the
weakest. In the control they fade in order."""

import numpy as np
from _science import Sky, folder, kahn, sink, verdict
from kahn.radio import CANDIDATE
from scipy import fft

RATE, CENTRE, MEASURE, TIMES, WIDTH = 2.5e6, 150e6, 100, (3.38, 3.53, 3.68), 0.01
sky, count = Sky([[0, 0, 0]], []), 1 << 24


def pulses(*amplitudes, gap=0.2):
    bursts = np.zeros(count, np.complex64)
    for time, amplitude in zip(TIMES, amplitudes, strict=True):
        bursts[int(time * RATE) :][: int(WIDTH * RATE)] = amplitude * sky.noise(int(WIDTH * RATE))
    offsets = fft.fftfreq(count, 1 / RATE)
    turns = 4.148808e15 * MEASURE * (1 / (CENTRE + offsets) + offsets / (CENTRE + RATE / 2) ** 2)
    swept = fft.ifft(fft.fft(bursts) * np.exp(2j * np.pi * turns).astype(np.complex64))
    with folder() as here:
        sky.write_dada(here / "0.dada", (12 * sky.noise(count) + swept)[None])
        sky.array_file(here / "array.toml", ["0.dada"], end=f"[search]\necho_gap = {gap}")
        kahn("observe", "--array", "array.toml", "--channels", 1024, "--workers", 1, cwd=here)
        found = sink("observation", "candidates", CANDIDATE, here)
    times = found["time"][found["confirmed"] == 1]
    print(f"amplitudes {amplitudes}: candidates at {times.round(2)} s")
    return len(times)


assert pulses(12, 6, 9, gap=0) == 3 and pulses(12, 9, 6) == 1, "the control failed"
verdict(pulses(12, 6, 9) != 1 and "one train of echoes is two candidates", "it is one candidate")
