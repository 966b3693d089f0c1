"""Six workers restart with all their disks whole, but each has another's address, as after new DHCP leases or a new Slurm allocation.
Right: a job that was behind saves every sample that was released before (or the workers refuse, or it waits), as with the old addresses."""

import time
from concurrent.futures import ThreadPoolExecutor

from _leads_live import *


def trial(case):
    shift, has_other = case
    with Cluster(6) as c:
        c.antennas(c.map({0: [0, 1, 2]}))
        start = int(time.time()) + 3
        c.submit("night", [0], start, 25)
        c.kahn("cancel", "night")  # It keeps its samples, as a job that lags or waits does.
        if has_other:
            c.submit("other", [0], start, 25)
        assert comes_true(
            lambda: (c.status("night")["live_sources"]["antenna_0"]["durable"] or 0) >= 12 * SECOND, 30
        )
        before = c.status("night")["live_sources"]["antenna_0"]
        assert before["gap_bytes"] == 0, before
        c.kill(*range(6))
        c.disks = c.disks[shift:] + c.disks[:shift]
        c.start(*range(6))
        time.sleep(5)
        c.submit("night", [0], start, 25)
        c.reaches("night", "finished failed", 30)
        status, (_, zeros, wrong) = c.status("night"), c.judge("night", 0, start)
        released = before["durable"] // FRAME
        lost = [frame for frame in zeros + wrong if frame < released]
        text = f"{status['state']} ({status.get('cause')}); of {released} released frames {len(lost)} are saved as zeros"
        text += f", {len(set(lost) - set(c.reported('night', 0)))} of them with no gap event" if lost else ""
        text = f"addresses shifted by {shift}, {'beside a job that keeps up' if has_other else 'one job'}: {text}"
        print(text + "\n", end="")
        return (
            text
            if lost or status["state"] == "failed" or not shift and status["state"] != "finished"
            else None
        )


with ThreadPoolExecutor(4) as pool:
    control, *outcomes = pool.map(trial, [(0, False), (2, False), *[(3, False)] * 7, *[(3, True)] * 3])
assert not control, f"the control failed: {control}"
wrong = list(filter(None, outcomes))
verdict(
    wrong and f"in {len(wrong)} of {len(outcomes)} restarts, such as: {wrong[0]}",
    "no released sample was changed",
)
