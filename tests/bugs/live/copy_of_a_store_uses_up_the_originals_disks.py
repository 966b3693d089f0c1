"""A directory store is copied while a cancelled night keeps its samples on the workers' disks. The copy is a cluster of its own, but has the
original's id, so its workers take the original's disks for theirs. The night is removed in the copy alone, and its samples are overwritten.
The original's night, resumed, has lost samples that were released and kept.
Right: a copy never changes the original: its workers refuse those disks, as another cluster's do."""

import subprocess
import sys
import time

from _live import Cluster, comes_true, spans, until, verdict

SECONDS = 6


def trial(is_copy):
    with Cluster(3, ["--disk-size", "6MiB"]) as cluster:
        antennas = cluster.antennas(cluster.map({0: [0, 1, 2], 1: [0, 1, 2]}))
        start = int(time.time()) + 2
        cluster.submit("night", [0, 1], start, SECONDS)
        until(start + 1)
        cluster.kahn("cancel", "night")
        durable = lambda: [it["durable"] for it in cluster.status("night")["live_sources"].values()]
        assert comes_true(lambda: durable() == [SECONDS * 100_000] * 2, 20)
        cluster.kill(0, 1, 2)

        original, other = cluster.env["KAHN_STORE"], str(cluster.folder / "other")
        cluster.env["KAHN_STORE"] = other
        if is_copy:
            subprocess.run(["cp", "-a", original, other], check=True)
            cluster.kahn("rm", "night")
        cluster.start(0, 1, 2)
        comes_true(lambda: all(it.poll() is not None for it in cluster.workers.values()), 40)
        print(cluster.log("worker0")[-300:])
        cluster.kill(0, 1, 2)

        cluster.env["KAHN_STORE"] = original
        cluster.start(0, 1, 2)
        cluster.submit("night", [0, 1], start, SECONDS)
        cluster.reaches("night", "finished failed", 20)
        antennas.stop()
        status, (frames, zeros, wrong) = cluster.status("night"), cluster.judge("night", 0, start)
        if (status["state"], frames, zeros, wrong) != ("finished", SECONDS * 100, [], []):
            return (
                f"the original's night is {status['state']} with {frames} of {SECONDS * 100} frames, "
                f"zeros at {spans(zeros)}: {status['cause']}"
            )


if failure := trial(is_copy=False):
    print(f"the control has failed: {failure}")
    sys.exit(2)
verdict(trial(is_copy=True), "the original's night has all of its samples")
