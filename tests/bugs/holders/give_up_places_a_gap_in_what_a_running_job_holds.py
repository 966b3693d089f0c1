"""A job on a worker with no disk has read ahead of an antenna, and has no output yet. The holders' disks are lost and given up while it
keeps running. Right: no event places a gap where it then saves real samples. In the control it had saved a token before."""

import time
from concurrent.futures import ThreadPoolExecutor

from _leads_live import FRAME, KAHN, RATE, Cluster, comes_true, spans, verdict

TOKEN, TOKENS = 10 * FRAME, 100


def false_gaps(has_output):
    with Cluster(3) as cluster:
        cluster.antennas(cluster.map({0: [0, 1, 2]}))
        cluster.kill(0, 1, 2)
        cluster.spawn([KAHN, "worker", "--threads", "1", "--memory", "256MiB"], "diskless")
        cluster.await_workers(1)
        start = int(time.time()) + 5
        antenna = {"station": 0, "sample_rate": RATE, "start": start}
        processes = {"antenna_0": {"kind": "live", "size": TOKEN, "antenna": antenna}}
        processes |= {"gate": {"kind": "live"}, "valve": {"kind": "switch"}, "out_0": {"kind": "sink"}}
        pairs = [("gate", "valve.0"), ("antenna_0", "valve.1"), ("valve", "out_0")]
        network = {"name": "n", "lockstep": True, "processes": processes}
        cluster.submit_network(
            network | {"channels": [{"from": a, "to": b} for a, b in pairs]}, "--workers", 1
        )
        assert cluster.reaches("n", "running paused", 20)
        cluster.start(0, 1, 2)
        cluster.kahn("feed", "n", "gate", "--keep-open", input=bytes(8 * has_output))
        durable = lambda: cluster.status("n")["live_sources"]["antenna_0"]["durable"] or 0
        assert comes_true(lambda: durable() > 150 * TOKEN, 60)
        cluster.kill(0, 1, 2)
        cluster.wipe(0, 1, 2)
        cluster.start(0, 1, 2)
        time.sleep(10)
        assert comes_true(lambda: cluster.kahn("give-up", "n", check=False).returncode == 0, 40)
        cluster.kahn("feed", "n", "gate", "--keep-open", input=bytes(8 * TOKENS))
        assert comes_true(lambda: len(cluster.saved("n", 0)) >= TOKENS * TOKEN, 60), "the job did not go on"
        count, zeros, _ = cluster.judge("n", 0, start)
        return sorted(set(cluster.reported("n", 0)) & set(range(count)) - set(zeros))


with ThreadPoolExecutor() as pool:
    control, false = pool.map(false_gaps, [True, False])
assert not control, f"the control failed at {spans(control)}"
verdict(false and f"an event has a gap in real samples, at {spans(false)}", "saved samples are in no gap")
