"""A job has saved an antenna's samples beyond its last checkpoint, which a slow command holds up. All disks are lost, and `give-up` is run
twice, a second apart. Right: no event places a gap where real samples are saved. The control runs it once."""

import time

from _leads_live import FPS, FRAME, KAHN, RATE, Cluster, comes_true, spans, verdict


def false_gaps(is_twice):
    with Cluster(3, ["--disk-size", "512MiB", "--allow-programs"]) as cluster:
        cluster.antennas(cluster.map({0: [0, 1, 2]}))
        start = int(time.time()) + 3
        antenna = {"station": 0, "sample_rate": RATE, "start": start}
        processes = {"antenna_0": {"kind": "live", "size": 10 * FRAME, "antenna": antenna}}
        processes |= {"one": {"kind": "count", "tokens": 1}}
        processes |= {"slow": {"kind": "command", "command": ["sleep", "200"]}}
        processes |= {name: {"kind": "sink"} for name in ("out_0", "out_1")}
        pairs = [("antenna_0", "out_0"), ("one", "slow"), ("slow", "out_1")]
        channels = [{"from": a, "to": b} for a, b in pairs]
        cluster.submit_network({"name": "n", "lockstep": True, "processes": processes, "channels": channels})
        assert comes_true(lambda: cluster.status("n")["sinks"]["out_0"]["saved_bytes"] > 8 * FPS * FRAME, 90)
        cluster.kill(0, 1, 2)
        cluster.wipe(0, 1, 2)
        cluster.start(0, 1, 2)
        time.sleep(10)
        first = cluster.spawn([KAHN, "give-up", "n"], "first")
        if is_twice:
            time.sleep(1)
            cluster.kahn("give-up", "n")
        assert first.wait(60) == 0, cluster.log("first")
        assert cluster.reaches("n", "failed", 60)
        count, zeros, _ = cluster.judge("n", 0, start)
        return sorted(set(cluster.reported("n", 0)) & set(range(count)) - set(zeros))


assert not false_gaps(False), "the control failed"
false = false_gaps(True)
verdict(false and f"an event has a gap in real samples, at {spans(false)}", "saved samples are in no gap")
