"""An observation's leader is killed every few seconds, far more often than an integration ends.
Right: the night frees its samples all the same."""

import json
import time

from _live import SECOND, Cluster, comes_true, verdict

with Cluster(4) as cluster:
    cluster.antennas(cluster.map({0: None, 1: None, 2: None}))
    flags = ["--array", cluster.folder / "array.toml", "--channels", 64, "--integration-seconds", 300]
    cluster.kahn("observe", *flags, "--name", "night", "--submit")
    source = lambda: cluster.status("night")["live_sources"]["antenna_0"]
    assert comes_true(lambda: (source()["durable"] or 0) > 15 * SECOND, 60)
    goal, kills = comes_true(lambda: source()["durable"], 60), 0
    while source()["trimmed"] < goal and kills < 8:
        workers = json.loads(cluster.kahn("workers", "--json").stdout)["workers"]
        (address,) = (worker["address"] for worker in workers if worker["is_leader"])
        leader, kills = cluster.ports.index(int(address.split(":")[1])), kills + 1
        cluster.kill(leader)
        cluster.start(leader)
        cluster.await_workers(4)
        assert cluster.reaches("night", "running", 30)
        time.sleep(3)
    story = f"after {kills} kills, {source()['trimmed'] / SECOND:.0f} s are freed"
    verdict(source()["trimmed"] < goal and story, story)
