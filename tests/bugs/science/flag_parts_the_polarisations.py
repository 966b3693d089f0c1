"""One `kahn set --flag` is given for three antennas of two polarisations, in a running night.
Right: the job is in lockstep, so all six inputs lose their weight in the same block."""

from _science import *

with folder() as here:
    options = [
        "--antennas",
        4,
        "--polarisations",
        2,
        "--channels",
        64,
        "--integration",
        4000,
        "--seconds",
        8,
        "--pace",
        1,
    ]
    with started("observe", *options, "--workers", 2, cwd=here) as night:
        until(lambda: saved("observation", "beam_0", here))
        kahn("set", "observation", "--flag", "0,1,2", cwd=here)
        night.wait(120)
    has_weight = sink("observation", "summed_0", "u1", here).reshape(-1, 8, 64).any(axis=2)
    ends = [int(np.flatnonzero(has_weight[:, one])[-1]) + 1 for one in range(6)]
    verdict(
        len(set(ends)) > 1 and f"the inputs 0 X, 0 Y, 1 X ... lost their weight at blocks {ends}",
        "all at one block",
    )
