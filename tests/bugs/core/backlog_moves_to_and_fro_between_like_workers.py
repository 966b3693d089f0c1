"""A job for one worker has four backlogs that together fit on neither of two workers with the same memory and `--disk-size`.
It must stop as out of memory without being moved to the spare, which is no larger. In the control the spare's disk is an eighth smaller."""

from _core import Cluster, Net, lagged, verdict


def moves(spare_disk):
    with Cluster() as cluster:
        net = Net()
        for tag in "abcd":
            lagged(net, 65536, 1000, tag=tag)
        for process in net.d["processes"].values():
            process.update(group="all", **({"rate": 300} if process["kind"] == "count" else {}))
        cluster.worker("64MiB", disk=True, extra=["--disk-size", "64MiB"])
        assert cluster.submit(net, "--workers", 1).returncode == 0
        while cluster.status()["state"] == "waiting":
            pass
        cluster.worker("64MiB", disk=True, extra=["--disk-size", spare_disk])
        state = cluster.wait(timeout=40)["state"]
        causes = [event["cause"] for event in cluster.events() if event["event"] == "move"]
        print(f"a spare with {spare_disk}: {state} after {len(causes)} moves {set(causes) or ''}")
        return len(causes)


assert not moves("56MiB"), "the control failed"
count = moves("64MiB")
verdict(not count, f"the job was moved {count} times to a worker that is no larger")
