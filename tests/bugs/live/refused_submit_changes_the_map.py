"""While a night runs, `kahn observe --submit` is given its name and an array file with another `sender`. It exits 2.
Right: a refused command changes nothing, so the map stays and the night has no gap."""

import time
from concurrent.futures import ThreadPoolExecutor

from _live import *


def trial(sender):
    with Cluster(3) as c:
        c.antennas(c.map({0: None, 1: None}))
        array, before = c.array_file({0: None, 1: None}), c.kahn("map", "--json").stdout
        submit = ["observe", "--array", array, "--name", "night", "--channels", 64, "--submit"]
        start = int(time.time()) + 3
        c.submit("night", [0, 1], start, 12)
        until(start + 3)
        array.write_text(array.read_text().replace("127.0.0.1", sender, 1))
        done = c.kahn(*submit, check=False)
        assert done.returncode == 2 and b"different network" in done.stderr, done
        assert c.reaches("night", "finished", 40)
        has_changed, (_, zeros, _) = c.kahn("map", "--json").stdout != before, c.judge("night", 0, start)
        text = f"exit 2; the map has changed: {has_changed}; antenna 0 has zeros at {spans(zeros)}"
        print(f"sender {sender}: {text}")
        return text if has_changed or len(zeros) > FPS else None


with ThreadPoolExecutor() as pool:
    control, wrong = pool.map(trial, ["127.0.0.1", "127.0.0.9"])
assert not control, f"the control failed: {control}"
verdict(wrong, "the refused command changed nothing")
