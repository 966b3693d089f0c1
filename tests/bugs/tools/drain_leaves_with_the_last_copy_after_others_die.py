"""An antenna's three listeners keep its samples for a night. One is drained, which waits for the checkpoint of another job, whose
command takes its time. Meanwhile the other two are destroyed. Once `drain` has exited 0, the drained machine is taken away.

Right: the drained worker stays until two others have its samples, and while it is the only listener. The night then saves every
frame. With --control the two are destroyed just before the drain."""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "live"))
from _live import SECOND, Cluster, comes_true, spans, verdict

KEPT, WORKERS = 8, 6
IS_CONTROL = "--control" in sys.argv


def destroy(*numbers):
    cluster.kill(*numbers)
    cluster.wipe(*numbers)


def slow_job():
    processes, channels = {}, []
    for n in range(WORKERS):
        processes[f"numbers_{n}"] = {"kind": "count", "group": f"g{n}"}
        processes[f"slow_{n}"] = {"kind": "command", "command": ["sleep", "30"], "size": 8, "group": f"g{n}"}
        processes[f"out_{n}"] = {"kind": "sink", "group": f"g{n}"}
        channels += [{"from": f"numbers_{n}", "to": f"slow_{n}"}, {"from": f"slow_{n}", "to": f"out_{n}"}]
    return {"name": "slow", "processes": processes, "channels": channels}


with Cluster(WORKERS, ["--disk-size", "512MiB", "--allow-programs"]) as cluster:
    addresses = [f"127.0.0.1:{port}" for port in cluster.ports]
    drained, *others = [n for n in range(WORKERS) if addresses[n] != cluster.leader()][:3]
    cluster.antennas(cluster.map({0: [drained, *others]}))
    time.sleep(2)
    start = int(time.time()) + 1
    # It is cancelled so that it keeps all its samples, as a night that is behind does.
    cluster.submit("night", [0], start + 1, KEPT)
    cluster.kahn("cancel", "night")
    durable = lambda: cluster.status("night")["live_sources"]["antenna_0"]["durable"]
    assert comes_true(lambda: durable() == KEPT * SECOND, 40)
    cluster.submit_network(slow_job())
    assert cluster.reaches("slow", "running", 20)
    time.sleep(2)

    if IS_CONTROL:
        destroy(*others)
        time.sleep(1)
    drain = cluster.spawn([cluster.binary, "drain", addresses[drained]], "drain")
    if not IS_CONTROL:
        assert comes_true(lambda: "draining" in cluster.log("drain"), 30), cluster.log("drain")
        time.sleep(1)
        assert drain.poll() is None, "the drain did not wait"
        destroy(*others)
    began = time.time()
    comes_true(lambda: drain.poll() is not None, 20, 0.02)
    print(f"after {time.time() - began:.1f} s, `drain` gave {drain.poll()}: {cluster.log('drain').strip()}")
    if drain.poll() == 0:
        destroy(drained)

    cluster.kahn("cancel", "slow")
    cluster.submit("night", [0], start + 1, KEPT)
    has_finished = cluster.reaches("night", "finished", 15)
    count, zeros, wrong = cluster.judge("night", 0, start + 1)
    status = cluster.status("night")
    print(f"{count} frames, zeros at {spans(zeros)}; {status['state']}: {status.get('cause')}")
    verdict(
        drain.poll() == 0
        and not has_finished
        and f"`drain` exited 0 and took the last copy along: the night has {count} of {KEPT * 100} frames",
        "no released sample left with the drained worker",
    )
