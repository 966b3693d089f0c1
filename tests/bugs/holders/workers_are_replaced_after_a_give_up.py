"""A job on workers with no disks has read ahead of an antenna. The holders' disks are lost and given up, and then the workers that the job
began on are killed in turn. Right: it goes on, nothing saved changes, `lost` events place its zeros, and once it is past them a spare
takes over with no restart."""

import time

from _leads_live import FPS, FRAME, RATE, Cluster, comes_true, end, free_port, spans, verdict
from _losses import lost_frames

TOKEN = 10 * FRAME

with Cluster(3) as cluster:
    cluster.antennas(cluster.map({0: [0, 1, 2]}))
    cluster.kill(0, 1, 2)
    addresses = [f"127.0.0.1:{free_port()}" for _ in range(4)]
    diskless = {address: cluster.launch_worker("--listen", address) for address in addresses}
    cluster.await_workers(4)
    start = int(time.time()) + 5
    antenna = {"station": 0, "sample_rate": RATE, "start": start}
    processes = {
        "antenna_0": {"kind": "live", "size": TOKEN, "antenna": antenna, "group": "first"},
        "gate": {"kind": "live", "group": "second"},
        "valve": {"kind": "switch", "group": "second"},
        "out_0": {"kind": "sink", "group": "second"},
    }
    pairs = [("gate", "valve.0"), ("antenna_0", "valve.1"), ("valve", "out_0")]
    network = {"name": "n", "processes": processes, "channels": [{"from": a, "to": b} for a, b in pairs]}
    cluster.submit_network(network | {"lockstep": True}, "--workers", 2, "--no-balancing")
    busy = lambda: [worker["address"] for worker in cluster.members() if worker["jobs"]]
    assert comes_true(lambda: len(busy()) == 2, 20)
    victims = [diskless[address] for address in busy()]
    cluster.start(0, 1, 2)

    def save(tokens):
        cluster.kahn("feed", "n", "gate", "--keep-open", input=bytes(8 * tokens))
        assert comes_true(lambda: len(cluster.saved("n", 0)) >= tokens * TOKEN, 60), cluster.status("n")

    save(10)
    before = cluster.saved("n", 0)
    assert comes_true(
        lambda: (cluster.status("n")["live_sources"]["antenna_0"]["durable"] or 0) > 150 * TOKEN, 60
    )
    cluster.kill(0, 1, 2)
    cluster.wipe(0, 1, 2)
    cluster.start(0, 1, 2)
    time.sleep(10)
    assert comes_true(lambda: cluster.kahn("give-up", "n", check=False).returncode == 0, 40)
    caught_up = lambda: save(int((time.time() - start + 5) * FPS) // 10)
    end(victims[0])
    caught_up()
    caught_up()
    recoveries = len(cluster.events("n", "recovery"))
    end(victims[1])
    caught_up()
    _, zeros, wrong = cluster.judge("n", 0, start)
    unplaced = sorted(set(zeros) - {*lost_frames(cluster, "n", 0), *cluster.reported("n", 0)})
    assert zeros, "nothing was lost"
    later = cluster.events("n", "recovery")[recoveries:]
    print(cluster.events("n", "recovery"), spans(zeros))
    verdict(
        (wrong or not cluster.saved("n", 0).startswith(before))
        and f"frames are wrong, at {spans(wrong)}"
        or unplaced
        and f"zeros have no event, at {spans(unplaced)}"
        or not (later and all("replaced" in event for event in later))
        and f"the job restarted: {later}",
        "it went on",
    )
