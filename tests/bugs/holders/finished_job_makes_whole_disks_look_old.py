"""A `slice` ends a short job long before its antennas' `samples` would. Then one of three workers is down for over two
minutes, while the others go on writing what they hear, and all three are restarted with their disks whole.
Right: the night beside it goes on with those frames, as it does without the short job. It takes three minutes."""

import time
from concurrent.futures import ThreadPoolExecutor

from _leads_live import *


def trial(has_short_job):
    with Cluster(3) as c:
        c.antennas(c.map({0: [0, 1, 2]}))
        start = int(time.time()) + 4
        c.submit("night", [0], start, 145)
        if has_short_job:
            c.submit("peek", [0], start, 135, take=2)
            assert c.reaches("peek", "finished", 20)
        until(start + 6)
        c.kill(2)
        until(start + 136)
        c.kill(0, 1)
        c.start(0, 1, 2)
        c.reaches("night", "finished failed", 40)
        status, (saved, zeros, wrong) = c.status("night"), c.judge("night", 0, start)
        lost = sorted(frame for frame in [*zeros, *wrong, *range(saved, 145 * FPS)] if frame < 134 * FPS)
        text = f"{'with' if has_short_job else 'without'} the short job, the night is {status['state']}"
        text += f" ({status.get('cause')}), and lacks {spans(lost)}"
        print(text + "\n", end="")
        return text if lost else None


with ThreadPoolExecutor(2) as pool:
    control, outcome = pool.map(trial, [False, True])
assert not control, f"the control failed: {control}"
verdict(outcome, "the night has every frame that was heard")
