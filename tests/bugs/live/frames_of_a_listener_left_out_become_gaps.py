"""Four workers. Two of an antenna's listeners are down for 10 s, while the third hears and writes every frame. That third one
had three short hold-ups before, or is restarted with the others and is 2 s later. Right: the night has no gap in those 10 s."""

import time
from concurrent.futures import ThreadPoolExecutor

from _live import *


def trial(case):
    with Cluster(4) as c:
        c.antennas(c.map({0: [0, 1, 2]}))
        start = int(time.time()) + 2
        c.submit("night", [0], start, 36)
        until(start + 3)
        for _ in range(4 if case == "held up before" else 0):
            c.signal(signal.SIGSTOP, 2)
            time.sleep(0.8)
            c.signal(signal.SIGCONT, 2)
            time.sleep(0.4)
        until(start + 15)
        c.kill(0, 1)
        until(start + 25)
        if case == "restarted 2 s later":
            c.kill(2, how=signal.SIGTERM)
        c.start(0, 1)
        if case == "restarted 2 s later":
            time.sleep(2)
            c.start(2)
        assert c.reaches("night", "finished", 90), c.status("night")
        _, zeros, wrong = c.judge("night", 0, start)
        print(f"third listener {case}: zeros at {spans(zeros)}")
        lost = [frame for frame in zeros + wrong if frame < 24 * FPS]
        return f"{case}: {spans(lost)}" if lost else None


with ThreadPoolExecutor(3) as pool:
    control, *cases = pool.map(trial, ["untouched", "held up before", "restarted 2 s later"])
assert not control, f"the control failed: {control}"
lost = "; ".join(filter(None, cases))
verdict(
    lost and f"frames on the third listener's disk were saved as gaps, when it was {lost}",
    "no frame that a listener heard was lost",
)
