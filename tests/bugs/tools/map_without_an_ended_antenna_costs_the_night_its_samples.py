"""A side job takes two seconds of an antenna, and goes on with other work. It needs no more samples, so `kahn map` accepts a map without
that antenna. A night then reads the other antennas, on disks that hold about 35 s of them.

Right: the side job keeps nothing, and the night saves every frame. With --control the side job's source states a length.
With --long the disks hold 70 s, which is more than the manual asks for."""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "live"))
from _live import FPS, FRAME, RATE, Cluster, comes_true, spans, verdict

SECONDS, DISK = (90, "56MiB") if "--long" in sys.argv else (40, "28MiB")
NIGHT, SIDE = range(6), 6

with Cluster(3, ["--disk-size", DISK]) as cluster:
    cluster.antennas(cluster.map(dict.fromkeys([*NIGHT, SIDE], (0, 1, 2))))
    antenna = {"station": SIDE, "sample_rate": RATE}
    antenna |= {"samples": 2 * RATE} if "--control" in sys.argv else {}
    processes = {
        "antenna": {"kind": "live", "size": 10 * FRAME, "antenna": antenna},
        "first": {"kind": "slice", "take": 20},
        "samples": {"kind": "sink"},
        "work": {"kind": "count", "rate": 10},
        "results": {"kind": "sink"},
    }
    ends = [("antenna", "first"), ("first", "samples"), ("work", "results")]
    channels = [{"from": writer, "to": reader} for writer, reader in ends]
    cluster.submit_network({"name": "side", "lockstep": True, "processes": processes, "channels": channels})
    smaller = cluster.array_file(dict.fromkeys(NIGHT, (0, 1, 2)))
    assert comes_true(lambda: cluster.kahn("map", "--array", smaller, check=False).returncode == 0, 60)

    start = int(time.time()) + 1
    cluster.submit("night", NIGHT, start, SECONDS)
    is_full = lambda: any("full" in event["cause"] for event in cluster.events("night", "gap"))
    comes_true(lambda: is_full() or cluster.status("night")["state"] == "finished", SECONDS + 20, 1)
    keeper = cluster.status("night")["disks"]["kept_for"]
    gaps, (count, zeros, _) = spans(cluster.reported("night", 0)), cluster.judge("night", 0, start)
    print(f"{count} of {SECONDS * FPS} frames are saved, with zeros at {spans(zeros)}; kept for {keeper}")
    assert keeper == "side" or not is_full(), "the disks are too small for the night alone"
    verdict(
        is_full()
        and f"the disks are full of samples that `side` cannot read, and the night has gaps at {gaps}",
        f"the night has saved {count} frames, and no disk was full",
    )
