"""Two of four workers restart, so the other two listeners keep what they hear for a few seconds. One of those misses a packet, and
the other's disk then fails. Its worker stays up.

Right: once three sound disks are up again the night goes on, at the latest after `give-up`. With --control the disk stays sound.
"""

from _listeners import *

FAILING, MISSING, RESTARTED = 0, 1, (2, 3)

with Cluster(4, start=False) as cluster, Volume(cluster, FAILING) as volume:
    cluster.start(*range(4))
    cluster.await_workers(4)
    antennas = cluster.antennas(cluster.map({0: [0, 1, 2]}))
    cluster.submit("night", [0], int(time.time()) + 2)
    require(comes_true(lambda: cluster.saved_seconds("night") > 1, 30), "the night did not begin")

    cluster.kill(*RESTARTED)
    missed = int(time.time() + 2) * FPS, cluster.ports[MISSING]
    antennas.loses = lambda station, frame, port: (frame, port) == missed
    until(missed[0] / FPS + 3)
    if not IS_CONTROL:
        volume.fail()
    time.sleep(1)
    cluster.start(*RESTARTED)
    cluster.await_workers(4)

    def goes_on(seconds):
        start = cluster.status("night")["antennas_start"]
        return comes_true(lambda: start + cluster.saved_seconds("night") > missed[0] / FPS + 1, seconds, 0.5)

    if not (has_gone_on := goes_on(20)):
        done = cluster.kahn("give-up", "night", check=False)
        print(f"give-up exits {done.returncode}: {done.said}")
        has_gone_on = goes_on(10)
    status = cluster.status("night")
    print(status["state"], status["cause"], *stall_causes(cluster, "night"), sep="\n")
    verdict(
        not has_gone_on and "the night stands still beside three sound disks, even after give-up",
        "it went on",
    )
