"""With no job, an antenna's three listeners lose power, and one never returns. The antenna is mapped to three others, on which a night
runs well. The other two former listeners are then drained in turn.

Right: the last hands its drafts on, and both leave. With --control all three return."""

from antennas._nights import *

with Cluster(6) as cluster:
    cluster.start_all()
    cluster.map({0: [0, 1, 2]})
    cluster.send({0: cluster.ports}, 0)
    time.sleep(4)
    cluster.kill(0, 1, 2)
    cluster.start(*[0] * IS_CONTROL, 1, 2)
    time.sleep(8)
    cluster.map({0: [3, 4, 5]})
    cluster.submit("night", [0], int(time.time()) + 4, 1)
    require(cluster.finishes("night", 60), "the night did not finish")
    drains = [
        cluster.kahn("drain", f"127.0.0.1:{cluster.ports[n]}", check=False, timeout=120) for n in (1, 2)
    ]
    refused = next((done for done in drains if done.returncode), None)
    verdict(
        refused and f"`drain` exits {refused.returncode}: {refused.said.splitlines()[-1]}", "both have left"
    )
