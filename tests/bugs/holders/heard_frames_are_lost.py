"""Frames reach a listener in good time, and then: all workers are killed; or the listener had heard nothing before, and so knows no time;
or it has restarted since it drafted their block. Right: they are saved, as in the controls. Some two blocks in a row are on a disk within 75 ms.
A starved machine can hold any one up, so the simulator has the exact bound: `a_power_cut_just_after_a_block_loses_none_of_it`."""

import functools
import operator
import time
from concurrent.futures import ThreadPoolExecutor

from _leads_live import *


def is_written(disks, frame):
    return any(samples(0, frame) in path.read_bytes() for disk in disks for path in disk.glob("*.segment"))


def time_to_disk(c, end):
    """Of the block that ends before this frame."""
    until(end / FPS)
    assert comes_true(lambda: is_written(c.disks, end - 1), 5, 0.002), "a block was never written"
    return time.time() - end / FPS


def all_killed(c, antennas, start, silence):
    """Four times, just as one of them has written the last of seven blocks. The antennas fall silent this long before each kill."""
    heard, routes, waits = set(), antennas.routes, []
    for turn in range(4):
        until(start + 6 * turn)
        assert comes_true(lambda: is_written(c.disks, int((time.time() - 0.3) * FPS)), 30), "nobody listens"
        first = (int(time.time() * 10) + 1) * 10
        waits += [time_to_disk(c, end) for end in range(first + 10, first + 71, 10)]
        heard.update(frame - start * FPS for frame in range(first, first + 70))
        if silence:
            antennas.routes = {}
            time.sleep(silence)
        c.kill(0, 1, 2)
        c.start(0, 1, 2)
        antennas.routes = routes
    assert min(map(max, waits, waits[1:])) < 0.075, f"blocks took these seconds to be written: {waits}"
    return heard


def hears_alone(c, antennas, start, count):
    """Only listener 2 gets `count` frames."""
    only, loses = range(start * FPS + 400, start * FPS + 400 + count), antennas.loses
    antennas.loses = lambda _, frame, port: port != c.ports[2] if frame in only else loses(_, frame, port)
    return range(25 * FPS)


def restarts(c, antennas, start, does):
    """With a lateness of 2 s, one frame comes 1.5 s late, and only to listener 2. It counts if that was listening by then."""
    lives = lambda: c.log("worker2").count("the map has this worker listen")
    for second in range(4, 23, 3):
        late = (start + second) * FPS + 5
        antennas.loses = lambda _, frame, port, late=late: frame == late
        is_withheld, before = time.time() < start + second, lives()
        until(start + second + 0.1)
        assert comes_true(functools.partial(is_written, c.disks[2:], late + 1), 30, 0.01), "it drafts nothing"
        if does:
            c.kill(2)
            c.start(2)
        until(start + second + 1.55)
        assert comes_true(lambda before=before: lives() >= before + does, 30, 0.01), (
            "it does not listen again"
        )
        socket.socket(type=socket.SOCK_DGRAM).sendto(packet(0, late), ("127.0.0.1", c.ports[2]))
        if is_withheld and time.time() < start + second + 2:
            return set(range(25 * FPS)) - {missed * FPS + 5 for missed in range(4, second, 3)}
    raise AssertionError("no frame could be sent in time")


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
