"""An antenna's three holders are paused, or switched off, for 620 s with their disks whole, and the operator maps it to three other workers meanwhile.
Right: what was released before is saved once they are back, as it is if they return after 60 s. It takes about 700 s."""

import time
from concurrent.futures import ThreadPoolExecutor

from _leads_live import *


def trial(case):
    how, away, is_behind = case
    with Cluster(6) as c:
        antennas = c.antennas(c.map({0: [0, 1, 2]}))
        start = int(time.time()) + 3
        c.submit("night", [0], start, 40)
        if is_behind:
            c.kahn("cancel", "night")  # It keeps its samples, as a job that lags or waits does.
        assert comes_true(
            lambda: (c.status("night")["live_sources"]["antenna_0"]["durable"] or 0) >= 15 * SECOND, 40
        )
        before = c.status("night")["live_sources"]["antenna_0"]
        assert before["gap_bytes"] == 0, before
        c.signal(signal.SIGSTOP, 0, 1, 2) if how == "paused" else c.kill(0, 1, 2)
        left = time.time()
        c.await_workers(3)
        antennas.routes = c.map({0: [3, 4, 5]})
        until(left + away)
        c.signal(signal.SIGCONT, 0, 1, 2) if how == "paused" else c.start(0, 1, 2)
        c.await_workers(6)
        if is_behind:
            c.submit("night", [0], start, 40)
        c.reaches("night", "finished failed", 60)
        status, (_, zeros, wrong) = c.status("night"), c.judge("night", 0, start)
        released = before["durable"] // FRAME
        lost = [frame for frame in zeros + wrong if frame < released]
        text = f"{status['state']} ({status.get('cause')}); of {released} released frames {len(lost)} are saved as zeros"
        text += f", {len(set(lost) - set(c.reported('night', 0)))} of them with no gap event" if lost else ""
        text = f"{how} for {away} s, job {'behind' if is_behind else 'running'}: {text}"
        print(text, f"(all zeros: {spans(zeros)})")
        return text if lost or status["state"] != "finished" else None


cases = [
    ("paused", 60, True),
    ("off", 60, True),
    *((how, 620, is_behind) for how in ("paused", "off") for is_behind in (True, False)),
]
with ThreadPoolExecutor(6) as pool:
    outcomes = list(pool.map(trial, cases))
assert not any(outcomes[:2]), f"a control failed: {outcomes[:2]}"
verdict("; ".join(filter(None, outcomes)), "every released sample was saved")
