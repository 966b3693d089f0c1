"""With no job, an antenna's three listeners lose power, and one never returns. The antenna is mapped to three others, on which a night
runs well. One of the former listeners is then drained.

Right: it leaves. There is no job whose `give-up` could end the doubt. With --control all three return."""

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
    require(cluster.finishes("night", 20), "the night did not finish")
    done = cluster.kahn("drain", f"127.0.0.1:{cluster.ports[1]}", check=False)
    verdict(
        done.returncode and f"`drain` exits {done.returncode}: {done.said.splitlines()[-1]}", "it has left"
    )
