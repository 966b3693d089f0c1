"""An antenna loses three frames a second. Jobs with no `samples` end after about 30 s because a `slice` has had enough.
Right: `gap` events place every gap that they saved, as they do for a job with `samples`."""

import time

from _live import *

LENGTHS = 26, 28, 30, 32
NAMES = ["control", *(f"sliced{seconds}" for seconds in LENGTHS)]

with Cluster(3) as c:
    antennas = c.antennas(c.map({0: None}))
    antennas.loses = lambda station, frame, port: frame % FPS in (40, 41, 42)
    start, untold = int(time.time()) + 3, {}
    c.submit("control", [0], start, 30)
    for seconds in LENGTHS:
        c.submit(f"sliced{seconds}", [0], start, take=seconds)
    for name in NAMES:
        assert c.reaches(name, "finished", 60)
    time.sleep(40)
    for name in NAMES:
        _, zeros, _ = c.judge(name, 0, start)
        untold[name] = sorted(set(zeros) - set(c.reported(name, 0)))
        print(f"{name}: {len(zeros)} frames of zeros; no event for {spans(untold[name])}")
assert not untold.pop("control"), "the control failed"
verdict(
    "; ".join(f"{name} saved gaps at {spans(it)} that no event has" for name, it in untold.items() if it),
    "every saved gap has its event",
)
