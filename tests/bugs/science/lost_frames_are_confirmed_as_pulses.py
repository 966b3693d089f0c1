"""A sky with one steady calibrator and no pulse. Now and then an antenna loses 4,000 samples, which makes its block a gap.

The beams' levels then step from block to block, by different amounts across the band, and the search confirms some of
these steps as dispersed pulses. The control is the same night with nothing lost.
"""

import numpy as np
from _science import Sky, folder, kahn, scattered, sink, verdict
from kahn.radio import CANDIDATE

ANTENNAS, BLOCK, BLOCKS, CALIBRATED_FROM = 6, 262_144, 110, 40

sky = Sky(scattered(ANTENNAS, 300, seed=1), [])
ra, dec = sky.zenith()
sky.sources = [(ra + 15, dec + 10, 0.2)]
samples = sky.samples(BLOCKS * BLOCK)


def pulses(share, seed):
    """Those that are confirmed if this share of each antenna's blocks loses a frame."""
    is_lost = np.random.default_rng(seed).random((ANTENNAS, BLOCKS)) < share
    is_lost[:, :CALIBRATED_FROM] = False
    with folder() as here:
        names = [f"{antenna}.dada" for antenna in range(ANTENNAS)]
        for name, stream, blocks in zip(names, samples, is_lost):
            stream = stream.copy()
            stream.reshape(BLOCKS, BLOCK)[blocks, 8000:12000] = 0
            sky.write_dada(here / name, stream[None])
        beams = [(ra + 3 * beam, dec - 2 * beam) for beam in range(4)]
        sky.array_file(here / "array.toml", names, beams=beams)
        kahn("observe", "--array", "array.toml", "--integration", 12, "--workers", 1, cwd=here)
        candidates = sink("observation", "candidates", CANDIDATE, here)
        dumped = sink("observation", "verdicts", "u1", here).sum()
    found = candidates[candidates["confirmed"] == 1]
    print(f"{is_lost.sum()} frames lost: {len(found)} of {len(candidates)} confirmed, {dumped} blocks dumped")
    for pulse in found:
        print(f"  at {pulse['time']:.2f} s: DM {pulse['measure']:.0f}, S/N {pulse['snr']:.1f}")
    return len(found)


assert not pulses(0, 0), "the control failed"
false = sum(pulses(0.06, seed) for seed in range(3))
verdict(false and f"{false} pulses were confirmed in a sky that has none", "lost frames make no pulse")
