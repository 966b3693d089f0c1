"""An antenna sends to three of four workers. One listener's disk fails. The other workers are then paused for 12 s, in which only
that listener gets the packets. They are less than a tenth of its memory, and the store has room.

Right: every frame is saved. With --control, no disk fails."""

from _volumes import failing_volume

from antennas._nights import *

with Cluster(4, rate=8 * RATE) as cluster, failing_volume(cluster) as (volume, fail):
    cluster.disks[2] = volume / "disk"
    cluster.flags[2] += ["--memory", "128MiB"]
    cluster.start_all()
    routes, start = cluster.map({0: [0, 1, 2]}), int(time.time()) + 3
    antennas = cluster.send(routes, start)
    cluster.submit("night", [0], start)
    require(comes_true(lambda: cluster.saved("night", "out_0"), 90), "nothing was saved")
    if not IS_CONTROL:
        fail()
    cluster.signal(signal.SIGSTOP, 0, 1, 3)
    first, own = int(time.time() - start) + 1, cluster.ports[2]
    antennas.delay = lambda _, second, to: None if to != own and first <= second < first + 12 else 0
    sleep_until(start + first + 12)
    cluster.signal(signal.SIGCONT, 0, 1, 3)

    heard = (first + 12) * cluster.rate * 2
    require(comes_true(lambda: cluster.saved("night", "out_0") >= heard, 120), "the night did not go on")
    lost = [frame for frame in cluster.judge("night", 0, start)[0] if first <= frame / FPS < first + 12]
    print(*cluster.causes("night"), sep="\n")
    verdict(lost and f"frames that a running listener heard are zeros: {spans(lost)}", "every frame is saved")
