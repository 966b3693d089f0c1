"""A job is cancelled, and a night reads the same antennas. The night waits for a paused listener, which alone has heard
half a second. Meanwhile the idle spare that logs the gaps dies. Four sound workers are left.

Right: the cancelled job's later samples give way, so the night waits until the listener wakes, and has every frame.
Control: the spare stays. No command says who logs gaps, so the script guesses, and is WRONG in about one run of four.
"""

from antennas._nights import *

STATIONS, PAUSED_AT, WOKEN_AT, SECONDS = range(4), 19, 43, 45

with Cluster(6, "30MiB") as cluster:
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in STATIONS}, "--lateness", 2)
    spare = cluster.ports.index(
        int(json.loads(cluster.kahn("map", "--json").stdout)["spares"][-1].split(":")[1])
    )
    start, paused = int(time.time()) + 3, cluster.ports[0]
    cluster.send(
        routes, start, lambda _, second, to: None if to != paused and 0 <= second - PAUSED_AT - 1 < 0.5 else 0
    )
    cluster.submit("old", STATIONS, start, None, "--workers", 3)
    cluster.submit("night", STATIONS, start, SECONDS, "--workers", 3)
    require(comes_true(lambda: cluster.saved("old", "out_0"), 30), "nothing was saved")
    cluster.kahn("cancel", "old")

    sleep_until(start + PAUSED_AT)
    cluster.signal(signal.SIGSTOP, 0)
    sleep_until(start + PAUSED_AT + 5)
    if not IS_CONTROL:
        cluster.kill(spare)
    sleep_until(start + WOKEN_AT)
    cluster.signal(signal.SIGCONT, 0)

    require(cluster.finishes("night", 60), "the night did not finish")
    zeros, _ = cluster.judge("night", 0, start)
    print(*cluster.causes("night")[:2], sep="\n")
    verdict(zeros and f"the night is zeros at {spans(zeros)}", "the night has every frame")
