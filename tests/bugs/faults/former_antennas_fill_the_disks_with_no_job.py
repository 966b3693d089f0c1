"""Three workers listen to six antennas. Every few seconds a new map puts three others in the place of three, as from night to night.
No job keeps any sample. Then a short night runs.

Right: it saves every frame. With --control the maps take turns between two sets of antennas.
"""

from _listeners import *

MAPS, SECONDS = 18, 3


def listeners(turn):
    """Each worker owns two."""
    stations = [0, 1, 2, *range(3 + 3 * turn, 6 + 3 * turn)]
    return {station: [(station + rank) % 3 for rank in range(3)] for station in stations}


with Cluster(3, ["--disk-size", "20MiB"]) as cluster:
    antennas = cluster.antennas({})
    for turn in range(MAPS):
        began = time.time()
        antennas.routes = dict.fromkeys(chosen := listeners(turn % 2 if IS_CONTROL else turn), cluster.ports)
        cluster.map(chosen, "--lateness", 1)
        until(began + 2)

    start = int(time.time()) + 2
    cluster.submit("night", chosen, start, SECONDS)
    require(cluster.reaches("night", "finished", 30), "the night did not finish")
    require(antennas.worst_delay < 0.8, "the sender was late")
    lost = sum(len(cluster.judge("night", station, start)[1]) for station in chosen)
    print(
        "the first disk has the segments", sorted(int(it.stem) for it in cluster.disks[0].glob("*.segment"))
    )
    print(cluster.status("night")["disks"], *{it["cause"] for it in cluster.events("night", "gap")}, sep="\n")
    verdict(lost and f"{lost} of {len(chosen) * SECONDS * FPS} frames are zeros", "every frame is saved")
