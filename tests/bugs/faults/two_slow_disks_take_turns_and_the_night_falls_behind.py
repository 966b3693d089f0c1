"""The disks of two of an antenna's listeners take 1.2 s to sync. The third listener hears every frame, and there are two spares.

Right: both are replaced, and the night keeps up. With --control only one disk is slow.
"""

from _listeners import *

WORKERS, WATCH, MOST_LAG = 5, 39, 11
SLOW = [1] if IS_CONTROL else [1, 2]

with Cluster(WORKERS) as cluster:
    cluster.antennas(cluster.map({0: [0, 1, 2]}))
    start = int(time.time()) + 2
    cluster.submit("night", [0], start, None, "--workers", 1)
    require(comes_true(lambda: cluster.saved_seconds("night") > 1, 30), "the night did not begin")

    for n in SLOW:
        # Only the files of its samples, and not the store's.
        files = [word for number in range(4) for word in ("-P", cluster.disks[n] / f"{number:010}.segment")]
        slowing = "--trace=fdatasync", "--inject=fdatasync:delay_exit=1200ms"
        cluster.launch("strace", "-fqq", "-o", os.devnull, *files, *slowing, "-p", cluster.workers[n].pid)
    began, lags = time.time(), []
    while time.time() < began + WATCH:
        time.sleep(3)
        lags.append(round(time.time() - start - cluster.saved_seconds("night")))
    print("seconds behind the sky:", *lags)
    print(
        "changes of holders:", sum(cluster.log(f"worker{n}").count("is held by") for n in range(WORKERS)) - 1
    )
    verdict(max(lags) > MOST_LAG and f"the night fell {max(lags)} s behind, beside two spares", "it kept up")
