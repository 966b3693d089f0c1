"""A job has saved one antenna's samples, and is behind with another's. All disks are lost, and given up.
Right: no event places a gap where the first antenna's real samples are saved, before the job's checkpoint."""

import time

from _leads_live import FPS, FRAME, RATE, Cluster, comes_true, spans, verdict
from _losses import lost_frames

with Cluster(3) as cluster:
    cluster.antennas(cluster.map({0: [0, 1, 2], 1: [0, 1, 2]}))
    start, processes = int(time.time()) + 3, {}
    for station in 0, 1:
        antenna = {"station": station, "sample_rate": RATE, "start": start}
        processes[f"antenna_{station}"] = {"kind": "live", "size": 10 * FRAME, "antenna": antenna}
        processes[f"out_{station}"] = {"kind": "sink"}
    # The second antenna's reader waits for input that never comes.
    processes |= {"unfed": {"kind": "live", "size": 10 * FRAME}, "both": {"kind": "zip"}}
    pairs = [("antenna_0", "out_0"), ("unfed", "both.0"), ("antenna_1", "both.1"), ("both", "out_1")]
    channels = [{"from": a, "to": b} for a, b in pairs]
    cluster.submit_network({"name": "night", "lockstep": True, "processes": processes, "channels": channels})
    saved = lambda: cluster.status("night")["sinks"]["out_0"]["saved_bytes"] // FRAME
    assert comes_true(lambda: saved() > 20 * FPS, 90)
    cluster.kill(0, 1, 2)
    cluster.wipe(0, 1, 2)
    cluster.start(0, 1, 2)
    time.sleep(10)
    assert comes_true(lambda: cluster.kahn("give-up", "night", check=False).returncode == 0, 40)
    assert lost_frames(cluster, "night", 1), "the unread antenna's loss has no event"
    early = set(range(8 * FPS))
    false = sorted(early & set(cluster.reported("night", 0)) - set(cluster.judge("night", 0, start)[1]))
    verdict(false and f"an event has a gap in real samples, at {spans(false)}", "saved samples are in no gap")
