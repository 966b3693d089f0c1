"""A job on five workers of 128 MiB starts on one of them, and its backlog of 130 MiB must later be spread. Before that, a
worker that runs none of it is killed, or drained. Right: it is spread over those that are left, as on four from the start."""

from _moves import *


def trial(workers, how):
    with Cluster() as cluster:
        for _ in range(workers):
            join(cluster, "128MiB")
        processes, channels = delay_line("", 130, stages=6)
        cluster.submit(network("j", processes | {"out": {"kind": "sink"}}, [*channels, ("join", "out")]))
        until(lambda: cluster.status("j")["state"] == "running", "the job to start", step=0.02)
        idle = [w["address"] for w in members(cluster) if not w["jobs"] and not w["is_leader"]]
        if how == "killed":
            cluster.workers[idle[-1]].kill()
        elif how == "drained":
            assert cluster.kahn("drain", idle[-1]).returncode == 0
        is_well = goes_on(cluster, "j", 30)
        print(f"{workers} workers, an idle one {how}: {state(cluster, 'j')}")
        return is_well


assert trial(4, "left alone"), "the control fails too"
wrong = [how for how in ("killed", "drained") if not trial(5, how)]
verdict(wrong and f"the job is out of memory once an idle worker is {' or '.join(wrong)}", "it was spread")
