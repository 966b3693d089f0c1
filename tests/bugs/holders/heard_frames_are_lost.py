"""Frames reach a listener in good time, and then: all workers are killed; or the listener had heard nothing before, and so knows no time;
or it has restarted since it drafted their block. Right: they are saved, as in the controls. The last 0.12 s before a kill are not counted."""

import functools
import operator
import time
from concurrent.futures import ThreadPoolExecutor

from _leads_live import *


def all_killed(c, antennas, start, silence):
    """Four times. The antennas fall silent this long before each kill."""
    heard, routes = set(), antennas.routes
    for turn in range(4):
        until(start + 1 + 6 * turn + random.random() * 0.4)
        end = int((time.time() - 0.12 - start) * FPS)
        heard.update(range(end - 70, end))
        if silence:
            antennas.routes = {}
            time.sleep(silence)
        c.kill(0, 1, 2)
        c.start(0, 1, 2)
        antennas.routes = routes
    return heard


def hears_alone(c, antennas, start, count):
    """Only listener 2 gets `count` frames."""
    only, loses = range(start * FPS + 400, start * FPS + 400 + count), antennas.loses
    antennas.loses = lambda _, frame, port: port != c.ports[2] if frame in only else loses(_, frame, port)
    return range(25 * FPS)


def restarts(c, antennas, start, does):
    """With a lateness of 2 s, one frame comes 1.5 s late, and only to listener 2."""
    late = start * FPS + 405
    antennas.loses = lambda _, frame, port: frame == late
    until(start + 4.9)
    if does:
        c.kill(2)
        c.start(2)
    until(start + 5.55)
    socket.socket(type=socket.SOCK_DGRAM).sendto(packet(0, late), ("127.0.0.1", c.ports[2]))
    return range(25 * FPS)


def trial(case):
    name, fault, argument, is_deaf = case
    with Cluster(3) as c:
        routes = c.map({0: [0, 1, 2]}, *["--lateness", 2] * (fault is restarts))
        antennas = c.antennas({})
        antennas.loses = lambda _, frame, port: is_deaf and port == c.ports[2]
        antennas.routes = routes
        start = int(time.time()) + 3
        c.submit("night", [0], start, 25)
        heard = fault(c, antennas, start, argument)
        assert c.reaches("night", "finished", 60), c.status("night")
        assert antennas.worst_delay < 0.25, f"the sender was {antennas.worst_delay:.2f} s late"
        lost = [
            frame
            for frame in functools.reduce(operator.iadd, c.judge("night", 0, start)[1:], [])
            if frame in heard
        ]
        print(f"{name}: {len(lost)} heard frames are lost ({spans(lost)})\n", end="")
        return f"{name}: {len(lost)} frames" if lost else None


controls = [
    ("control, killed after a silence", all_killed, 3.5, False),
    ("control, a listener that knows the time", hears_alone, 50, False),
    ("control, a late frame", restarts, False, False),
]
cases = [
    ("all killed", all_killed, 0, False),
    ("a listener's first 0.05 s", hears_alone, 5, True),
    ("a listener's first 0.5 s", hears_alone, 50, True),
    ("a late frame after a restart", restarts, True, False),
]
with ThreadPoolExecutor(7) as pool:
    outcomes = list(pool.map(trial, controls + cases))
assert not any(outcomes[:3]), "a control failed"
verdict("; ".join(filter(None, outcomes)), "no heard frame was lost")
