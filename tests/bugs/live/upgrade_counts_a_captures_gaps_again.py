"""A capture journals an antenna that loses frames, and its `gap` events count them. The cluster is upgraded as docs/formats.md says,
and the night goes on. The new capture logs every earlier gap once more, so the events count more than was lost.
Right: the events count each lost byte once, as they do when the same build is restarted.
$OLD is the binary of df82f81."""

import os
import signal
import sys
import time

import _live
from _live import FPS, FRAME, RATE, Cluster, comes_true, free_port, until, verdict

NEW = _live.KAHN


def trial(first):
    _live.KAHN = first
    with Cluster(1) as cluster:
        port, start = free_port(), int(time.time()) + 3
        processes = {"antenna_0": {"kind": "live", "size": 10 * FRAME}, "out_0": {"kind": "sink"}}
        channels = [{"from": "antenna_0", "to": "out_0"}]
        cluster.submit_network({"name": "night", "processes": processes, "channels": channels})
        flags = f"--listen 127.0.0.1:{port} --senders 127.0.0.1 --stations 0 --sample-rate {RATE} --start {start} --seconds 22"
        capture = cluster.spawn([first, "capture", "night", *flags.split()], "capture")
        cluster.antennas({0: [port]}).loses = lambda station, frame, port: 1 <= frame / FPS - start < 5
        told = lambda: sum(event["gap_bytes"] for event in cluster.events("night", "gap"))
        assert comes_true(lambda: told() >= 4 * FPS * FRAME, 25), "the first gap is not logged"
        before = told()
        capture.send_signal(signal.SIGTERM)
        capture.wait()
        cluster.kill(0, how=signal.SIGTERM)

        _live.KAHN = NEW
        cluster.kahn("init")
        cluster.start(0)
        capture = cluster.spawn([NEW, "capture", "night", *flags.split()], "capture")
        until(start + 22)
        assert cluster.reaches("night", "finished", 30)
        capture.wait(20)
        lost = len(cluster.judge("night", 0, start)[1]) * FRAME
        story = f"{lost} bytes were saved as gaps, and the events count {told()}, {before} of them before the restart"
        print(f"{'restarted' if first == NEW else 'upgraded'}: {story}", flush=True)
        return story if told() != lost else None


if trial(NEW):
    sys.exit(2)
verdict(trial(os.environ["OLD"]), "the events count each lost byte once")
