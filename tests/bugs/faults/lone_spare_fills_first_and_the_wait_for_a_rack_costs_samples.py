"""Three racks of three workers listen to nine antennas, and the only spare is in a fourth. All disks are alike. One rack is paused,
and the other two miss one packet, so the night waits for that rack.

Right: the wait ends by itself before it costs another frame. With --control the spare is in one of the other two racks.
"""

from _listeners import *

RACK, STATIONS, SECONDS = 3, range(9), 30
SPARE = 3 * RACK
LISTENERS = {n: [n % RACK + RACK * ((n // RACK + rank) % 3) for rank in range(3)] for n in STATIONS}

with Cluster(SPARE + 1, ["--disk-size", "14MiB"], start=False) as cluster:
    for n, flags in enumerate(cluster.flags):
        flags += ["--domain", 2 if n == SPARE and IS_CONTROL else n // RACK]
    cluster.start(*range(SPARE + 1))
    cluster.await_workers(SPARE + 1)
    antennas = cluster.antennas(cluster.map(LISTENERS, "--lateness", 1))
    start = int(time.time()) + 2
    cluster.submit("night", STATIONS, start)
    require(comes_true(lambda: cluster.saved_seconds("night") > 1, 30), "the night did not begin")

    cluster.signal(signal.SIGSTOP, *range(RACK))
    missed, paused = int(time.time() + 2) * FPS, cluster.ports[0]
    antennas.loses = lambda station, frame, port: (station, frame) == (0, missed) and port != paused

    def is_decided():
        status = cluster.status("night")
        gaps = sum(source["gap_bytes"] for source in status["live_sources"].values())
        saved = min(sink["saved_bytes"] for sink in status["sinks"].values())
        return gaps > 3 * SECOND or saved > SECONDS * SECOND

    require(comes_true(is_decided, 70, 1), "the night neither went on nor lost a frame")
    require(antennas.worst_delay < 0.8, "the sender was late")
    time.sleep(1)
    lost = {station: cluster.judge("night", station, start)[1] for station in STATIONS[1:]}
    for station, frames in lost.items():
        print(f"station {station}: zeros {spans(frames)}")
    print(
        f"the spare is {cluster.ports[SPARE]}",
        *[it for it in stall_causes(cluster, "night", 99) if "full" in it][:1],
        sep="\n",
    )
    count = sum(map(len, lost.values()))
    verdict(
        count and f"{count} frames that two sound listeners heard are zeros",
        "the other antennas lost nothing",
    )
