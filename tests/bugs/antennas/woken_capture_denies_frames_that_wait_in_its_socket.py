"""Two captures hear 30 antennas. The first misses every tenth packet of one; the second misses none. The second is paused
for 1.8 s, eight times.

It is never out of reach for 3 s, and it has every packet, so every frame must be saved. Control: it is not paused.
"""

import functools
import operator

from _nights import *

STATIONS, PAUSES, PAUSE, EVERY = range(30), 8, 1.8, 5
SECONDS = 2 + PAUSES * EVERY

with Cluster(1) as cluster:
    cluster.start_all()
    processes, channels = {}, []
    for station in STATIONS:
        processes |= {
            f"antenna_{station}": {"kind": "live", "size": 10 * FRAME},
            f"out_{station}": {"kind": "sink"},
        }
        channels.append({"from": f"antenna_{station}", "to": f"out_{station}"})
    cluster.kahn(
        "submit", cluster.network_file({"name": "night", "processes": processes, "channels": channels})
    )
    ports, start = [free_port(), free_port()], int(time.time()) + 5
    both = (
        "--senders",
        "127.0.0.1",
        "--stations",
        "0-29",
        "--sample-rate",
        RATE,
        "--start",
        start,
        "--seconds",
        SECONDS,
    )
    captures = [
        cluster.launch(
            cluster.binary,
            "capture",
            "night",
            "--listen",
            f"127.0.0.1:{own}",
            "--peer",
            f"127.0.0.1:{peer}",
            *both,
        )
        for own, peer in (ports, ports[::-1])
    ]

    def delay(station, second, to):
        return None if (station, to) == (0, ports[0]) and round(second * FPS) % 10 == 0 else 0

    antennas = cluster.send({station: ports for station in STATIONS}, start, delay)
    longest = 0
    for pause in range(0 if IS_CONTROL else PAUSES):
        sleep_until(start + 2 + pause * EVERY)
        began = time.monotonic()
        captures[1].send_signal(signal.SIGSTOP)
        time.sleep(PAUSE)
        captures[1].send_signal(signal.SIGCONT)
        longest = max(longest, time.monotonic() - began)

    require(cluster.finishes("night", SECONDS + 40), "the night did not finish")
    require(antennas.worst_delay < 0.15 and longest < 2.2, "the script was late")
    lost = functools.reduce(operator.iadd, cluster.judge("night", 0, start), [])
    print(*cluster.causes("night")[:2], sep="\n")
    verdict(
        lost and f"{len(lost)} frames that the second capture heard on time are zeros", "every frame is saved"
    )
