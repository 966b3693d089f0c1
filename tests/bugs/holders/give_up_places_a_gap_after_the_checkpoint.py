"""A job has saved an antenna's samples beyond its last checkpoint, which a slow command holds up. All disks are lost, and given up.
Right: no event places a gap where real samples are saved, also once the replay has failed. A `lost` event has the zeros that are exported."""

import time

from _leads_live import FPS, FRAME, RATE, Cluster, comes_true, spans, verdict
from _losses import lost_frames

with Cluster(3, ["--disk-size", "512MiB", "--allow-programs"]) as cluster:
    cluster.antennas(cluster.map({0: [0, 1, 2]}))
    start = int(time.time()) + 3
    antenna = {"station": 0, "sample_rate": RATE, "start": start}
    processes = {"antenna_0": {"kind": "live", "size": 10 * FRAME, "antenna": antenna}}
    processes |= {
        "one": {"kind": "count", "tokens": 1},
        "slow": {"kind": "command", "command": ["sleep", "200"]},
    }
    processes |= {name: {"kind": "sink"} for name in ("out_0", "out_1")}
    channels = [{"from": a, "to": b} for a, b in [("antenna_0", "out_0"), ("one", "slow"), ("slow", "out_1")]]
    cluster.submit_network({"name": "night", "lockstep": True, "processes": processes, "channels": channels})
    assert comes_true(lambda: cluster.status("night")["sinks"]["out_0"]["saved_bytes"] > 10 * FPS * FRAME, 90)
    cluster.kill(0, 1, 2)
    cluster.wipe(0, 1, 2)
    cluster.start(0, 1, 2)
    time.sleep(10)
    assert comes_true(lambda: cluster.kahn("give-up", "night", check=False).returncode == 0, 40)
    assert cluster.reaches("night", "failed", 60)
    count, zeros, _ = cluster.judge("night", 0, start)
    false = sorted(set(cluster.reported("night", 0)) & set(range(count)) - set(zeros))
    cluster.kahn("export", "night", cluster.folder / "input", "--input")
    assert (cluster.folder / "input/antenna_0.bin").read_bytes().startswith(bytes(count * FRAME))
    assert set(lost_frames(cluster, "night", 0)) >= set(range(count)), "exported zeros have no event"
verdict(false and f"an event has a gap in real samples, at {spans(false)}", "saved samples are in no gap")
