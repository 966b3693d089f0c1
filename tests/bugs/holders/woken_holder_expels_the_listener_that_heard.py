"""Four workers. Two of an antenna's listeners are paused for 8 s, while the third hears and writes every frame and is never held up.
Right: no frame is lost, as when there is no fourth worker."""

import functools
import operator
import time
from concurrent.futures import ThreadPoolExecutor

from _leads_live import *

STATIONS = range(2)


def trial(case):
    workers, paused = case
    with Cluster(workers) as c:
        antennas = c.antennas(c.map({key: [0, 1, 2] for key in STATIONS}))
        start = int(time.time()) + 3
        c.submit("night", STATIONS, start, 22)
        until(start + 5 + random.random())
        c.signal(signal.SIGSTOP, *paused)
        time.sleep(8)
        c.signal(signal.SIGCONT, *paused)
        assert c.reaches("night", "finished", 60), c.status("night")
        assert antennas.worst_delay < 0.25, f"the sender was {antennas.worst_delay:.2f} s late"
        lost = [
            functools.reduce(operator.iadd, c.judge("night", station, start)[1:], []) for station in STATIONS
        ]
        print(f"of {workers} workers, {paused} paused: zeros at {'; '.join(map(spans, lost))}\n", end="")
        return sum(map(len, lost))


with ThreadPoolExecutor(3) as pool:
    outcomes = list(
        pool.map(trial, [(3, (1, 2)), (3, (0, 2)), *[(4, (1, 2)), (4, (0, 2))] * 3 + [(4, (1, 2))]])
    )
losses = outcomes[2:]
assert not any(outcomes[:2]), "a control failed"
verdict(
    any(losses)
    and f"in {sum(map(bool, losses))} of {len(losses)} pauses, up to {max(losses)} frames that a healthy listener had written became gaps",
    "no frame was lost",
)
