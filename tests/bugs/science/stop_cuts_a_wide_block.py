"""A night of 1,024 channels is stopped, four times.
Right: it is saved as if `--seconds` had asked for that many blocks, so its last block is no gap."""

import filecmp

from _science import *


def differing(here, channels, pause):
    options = ["observe", "--antennas", 4, "--channels", channels, "--integration", 3]
    with started(*options, "--seconds", 60, "--pace", 1, "--workers", 2, cwd=here) as night:
        until(lambda: saved("observation", "weights_0", here))
        time.sleep(pause)
        kahn("stop", "observation", cwd=here)
        night.wait(60)
    blocks = saved("observation", "verdicts", here)
    kahn("export", "observation", "got", cwd=here)
    kahn(*options, "--seconds", blocks * channels * 1024 / 2.5e6, "--reference", "right", cwd=here)
    _, differ, _ = filecmp.cmpfiles(here / "got", here / "right", os.listdir(here / "right"), shallow=False)
    last = sink("observation", "summed_0", "u1", here)[-4 * channels :].mean()
    print(
        f"{channels} channels, {blocks} blocks: {len(differ)} sinks differ; the last block's mean weight is {last:.2f}"
    )
    return bool(differ)


with folder() as here:
    assert not differing(here, 256, 0.1), "the control is off"
wrong = 0
for pause in (0.0, 0.1, 0.2, 0.3):
    with folder() as here:
        wrong += differing(here, 1024, pause)
verdict(
    wrong and f"{wrong} of 4 stops ended within a block, whose good samples became a gap in every antenna",
    "each stop ended with a whole block",
)
