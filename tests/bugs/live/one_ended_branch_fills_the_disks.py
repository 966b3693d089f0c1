"""A healthy job saves two antennas for a minute, and of a third only the first 2 s (a `slice`). There is no fault.
Right: its checkpoints free the workers' disks, as they do without the slice, and the two antennas have no gap."""

import time
from concurrent.futures import ThreadPoolExecutor

from _live import *


def trial(take):
    with Cluster(3, ["--disk-size", "16MiB"]) as c:
        c.antennas(c.map(dict.fromkeys(range(3))))
        start = int(time.time()) + 2
        antenna = lambda n: {"station": n, "sample_rate": RATE, "start": start, "samples": 60 * RATE}
        processes = {
            f"antenna_{n}": {"kind": "live", "size": 10 * FRAME, "antenna": antenna(n)} for n in range(3)
        }
        processes |= {f"out_{n}": {"kind": "sink"} for n in range(3)} | {
            "first": {"kind": "slice", "take": 10 * take}
        }
        pairs = [("antenna_0", "out_0"), ("antenna_1", "out_1"), ("antenna_2", "first"), ("first", "out_2")]
        c.submit_network(
            {
                "name": "night",
                "lockstep": True,
                "processes": processes,
                "channels": [{"from": a, "to": b} for a, b in pairs],
            }
        )
        until(start + 55)
        trimmed = c.status("night")["live_sources"]["antenna_0"]["trimmed"] / SECOND
        c.reaches("night", "finished", 40)
        frames, zeros, wrong = c.judge("night", 0, start)
        text = f"after 55 s it still kept all from second {trimmed}; antenna 0 has {frames} frames, with zeros at {spans(zeros)}"
        print(f"{take} s taken of antenna 2: {text}")
        return text if zeros or wrong or frames < 60 * FPS else None


with ThreadPoolExecutor() as pool:
    control, wrong = pool.map(trial, [60, 2])
assert not control, f"the control failed: {control}"
verdict(wrong, "the other antennas have no gap")
