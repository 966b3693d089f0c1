"""All workers lose power. One holder comes back with an empty disk, and the two with good disks come up 15 s after it.
Right: every sample that was released before the cut is saved, by a job that was behind and by one that kept up."""

import time
from concurrent.futures import ThreadPoolExecutor

from _live import *


def trial(case):
    late, is_behind = case
    with Cluster(5) as c:
        c.antennas(c.map({0: [0, 1, 2]}))
        start = int(time.time()) + 3
        c.submit("night", [0], start, 40)
        if is_behind:
            c.kahn("cancel", "night")  # It keeps its samples, as a job that lags or waits does.
        assert comes_true(
            lambda: (c.status("night")["live_sources"]["antenna_0"]["durable"] or 0) >= 12 * SECOND, 30
        )
        before = c.status("night")["live_sources"]["antenna_0"]
        assert before["gap_bytes"] == 0, before
        c.kill(0, 1, 2, 3, 4)
        c.wipe(0)
        c.start(0, 3, 4)
        time.sleep(late)
        c.start(1, 2)
        c.await_workers(5)
        if is_behind:
            c.submit("night", [0], start, 40)
        c.reaches("night", "finished failed", 90)
        status, (_, zeros, wrong) = c.status("night"), c.judge("night", 0, start)
        released = before["durable"] // FRAME
        lost = [frame for frame in zeros + wrong if frame < released]
        text = f"{status['state']} ({status.get('cause')}); of {released} released frames {len(lost)} are saved as zeros"
        text += f", {len(set(lost) - set(c.reported('night', 0)))} of them with no gap event" if lost else ""
        print(f"good disks {late} s late, job {'behind' if is_behind else 'running'}: {text}")
        return text if lost or status["state"] != "finished" else None


with ThreadPoolExecutor(4) as pool:
    *controls, behind, running = pool.map(trial, [(0, True), (0, False), (15, True), (15, False)])
assert not any(controls), f"a control failed: {controls}"
verdict(
    (behind or running)
    and f"one empty disk, two good ones 15 s late: a job that was behind: {behind}; a running job: {running}",
    "every released sample was saved",
)
