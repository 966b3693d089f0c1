"""An antenna loses a frame every second, for a job that is cancelled and keeps its samples. etcd is paused for 9 s, ten times.
Right: `gap` events place each gap once."""

import time

from _live import *

with Cluster(6, etcd=True) as c:
    c.antennas(c.map({0: None})).loses = lambda station, frame, port: frame % FPS == 40
    start, names = int(time.time()) + 2, ["a", "b", "c"]
    for name in names:
        c.submit(name, [0], start, 150)
        c.kahn("cancel", name)
    repeats = lambda: sum(
        len(placed) - len(set(placed)) for placed in (c.reported(name, 0) for name in names)
    )
    until(start + 20)
    assert not repeats(), "the control failed: gaps were repeated before any pause"
    for _ in range(10):
        c.etcd.send_signal(signal.SIGSTOP)
        time.sleep(9)
        c.etcd.send_signal(signal.SIGCONT)
        time.sleep(4)
    count = repeats()
verdict(count and f"{count} gaps were placed again by a later event", "each gap was placed once")
