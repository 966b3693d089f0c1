"""A job has saved some of an antenna, and then waits for another input. All disks are lost and given up, and the other input comes.
Right: when `give-up` returns, a `lost` event has the zeros that the job then saves, each once, and little else. No `gap` event has any."""

import time

from _leads_live import FPS, FRAME, RATE, ZEROS, Cluster, comes_true, spans, verdict
from _losses import lost_frames

TOKEN = 10 * FRAME

with Cluster(3) as cluster:
    cluster.antennas(cluster.map({0: [0, 1, 2]}))
    start = int(time.time()) + 3
    antenna = {"station": 0, "sample_rate": RATE, "start": start}
    processes = {"antenna_0": {"kind": "live", "size": TOKEN, "antenna": antenna}}
    processes |= {
        "gate": {"kind": "live", "size": TOKEN},
        "both": {"kind": "gather"},
        "out_0": {"kind": "sink"},
    }
    channels = [
        {"from": a, "to": b} for a, b in [("gate", "both.0"), ("antenna_0", "both.1"), ("both", "out_0")]
    ]
    cluster.submit_network({"name": "night", "lockstep": True, "processes": processes, "channels": channels})
    cluster.kahn("feed", "night", "gate", "--keep-open", input=bytes(20 * TOKEN))
    source = lambda: cluster.status("night")["live_sources"]["antenna_0"]
    assert comes_true(
        lambda: source()["trimmed"] >= 20 * TOKEN and (source()["durable"] or 0) > 200 * TOKEN, 90
    )
    cluster.kill(0, 1, 2)
    tokens = int((time.time() - start + 2) * FPS) // 10
    cluster.wipe(0, 1, 2)
    cluster.start(0, 1, 2)
    cluster.await_workers(3)
    back = (time.time() - start) * FPS
    time.sleep(10)
    assert comes_true(lambda: cluster.kahn("give-up", "night", check=False).returncode == 0, 40)
    lost = lost_frames(cluster, "night", 0)
    cluster.kahn("feed", "night", "gate", "--keep-open", input=bytes(tokens * TOKEN))
    assert comes_true(lambda: len(cluster.saved("night", 0)) >= 2 * tokens * TOKEN, 60), (
        "the job did not go on"
    )
    saved, frames = cluster.saved("night", 0), range(10 * tokens)
    zeros = [it for it in frames if saved[(it + it // 10 * 10 + 10) * FRAME :][:FRAME] == ZEROS]
    assert len(zeros) > 5 * FPS, "nothing was lost"
    assert not comes_true(lambda: cluster.reported("night", 0), 3), "a listener had delivered those frames"
    # Holders count a moment after their return as in doubt too.
    is_tight = 2 * FPS <= lost[0] and lost[-1] < back + 5 * FPS
    is_right = set(zeros) <= set(lost) and len(set(lost)) == len(lost) and is_tight
    verdict(not is_right and f"the zeros are at {spans(zeros)}, the loss at {spans(lost)}", "they agree")
