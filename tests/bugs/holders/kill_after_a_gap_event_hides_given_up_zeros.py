"""The holders die just after one has logged a `gap` event, and before it has noted how far the gaps are logged. Their disks are lost and
given up. Right: events place every zero that the job then saves. In the control they die a moment later, once that is noted."""

import base64
import sys
import threading
import time
from pathlib import Path

from _leads_live import FPS, KAHN, Cluster, comes_true, free_port, spans, verdict
from _losses import lost_frames

sys.path.append(str(Path(__file__).parents[1] / "leads"))
from _leads_store import Proxy

CAUSE = b"no holder had packets for that time"
FORMS = [CAUSE, *(base64.b64encode(CAUSE[skip : skip + 30]) for skip in range(3))]


def untold(is_sudden):
    with Cluster(3, start=False) as cluster:
        is_armed, is_logged, are_dead = threading.Event(), threading.Event(), threading.Event()

        def hold_reply():
            is_logged.set()
            if is_sudden:
                are_dead.wait(10)

        def on_request(data):
            return hold_reply if is_armed.is_set() and any(form in data for form in FORMS) else None

        port, folder = free_port(), cluster.folder
        url, proxy = f"http://127.0.0.1:{port}", Proxy(port, on_request)
        line = ["etcd", "--data-dir", folder / "etcd", "--listen-client-urls", url]
        line += ["--advertise-client-urls", url, "--listen-peer-urls", f"http://127.0.0.1:{free_port()}"]
        cluster.spawn(line, "etcd")
        assert comes_true(lambda: cluster.kahn("init", "--etcd", proxy.url, check=False).returncode == 0, 30)
        cluster.start(0, 1, 2)
        cluster.await_workers(3)
        antennas = cluster.antennas(cluster.map({0: [0, 1, 2]}))
        start = int(time.time()) + 3
        antennas.loses = lambda station, frame, port: frame % 20 == 0 and frame > (start + 5) * FPS
        # The job waits for a worker more, so it reads nothing before the loss.
        cluster.submit("n", [0], start, 20, "--workers", "4")
        assert comes_true(lambda: cluster.reported("n", 0), 40)
        is_armed.set()
        assert is_logged.wait(20), "no event was seen"
        time.sleep(0 if is_sudden else 0.5)
        cluster.kill(0, 1, 2)
        are_dead.set()
        cluster.wipe(0, 1, 2)
        cluster.start(0, 1, 2)
        time.sleep(10)
        assert comes_true(lambda: cluster.kahn("give-up", "n", check=False).returncode == 0, 40)
        cluster.spawn([KAHN, "worker", "--threads", "1", "--memory", "256MiB"], "fourth")
        assert cluster.reaches("n", "finished", 60)
        zeros = set(cluster.judge("n", 0, start)[1])
        placed = lambda: {*cluster.reported("n", 0), *lost_frames(cluster, "n", 0)}
        comes_true(lambda: zeros <= placed(), 15)
        return sorted(zeros - placed())


assert not untold(False), "the control failed"
zeros = untold(True)
verdict(
    zeros and f"{len(zeros)} saved frames are zeros with no event, at {spans(zeros)}", "all zeros are placed"
)
