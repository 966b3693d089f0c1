"""A cancelled job keeps one second of an antenna. The antenna is then mapped to three new workers, whose disks hold 24 s of it for
jobs, and two former listeners are drained. The next night, of 16 s, waits until its end for a worker.

Right: that night has every sample. With --control nobody is drained."""

from antennas._nights import *

with Cluster(7, rate=20 * RATE) as cluster:
    cluster.flags[3:6] = [["--disk-size", "64MiB"]] * 3
    cluster.start(*range(6))
    cluster.await_workers(6)
    cluster.map({0: [0, 1, 2]})
    origin = int(time.time()) + 1
    cluster.send({0: cluster.ports[:6]}, origin)
    sleep_until(origin + 14)
    cluster.submit("old", [0], origin + 12, 1, "--workers", 9)
    cluster.kahn("cancel", "old")
    cluster.map({0: [3, 4, 5]})
    time.sleep(2)
    for number in range(0 if IS_CONTROL else 2):
        cluster.await_workers(6 - number)
        cluster.kahn("drain", f"127.0.0.1:{cluster.ports[number]}")
    cluster.await_workers(6 if IS_CONTROL else 4)
    start = int(time.time()) + 2
    cluster.submit("night", [0], start, 16, "--workers", len(cluster.members()) + 1)
    sleep_until(start + 16)
    cluster.start(6)
    require(cluster.finishes("night", 30), "the night did not finish")
    zeros, _ = cluster.judge("night", 0, start)
    print(*cluster.causes("night"), sep="\n")
    verdict(len(zeros) > FPS and f"the night has zeros at {spans(zeros)}", "the night has its samples")
