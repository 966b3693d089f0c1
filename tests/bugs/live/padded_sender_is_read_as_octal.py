"""An antenna's `sender` is typed with zeros in front, as in a sorted spreadsheet or on a device's label: 127.000.000.010.
`map` takes that for octal, 127.0.0.8, and exits 0. All that the antenna sends from 127.0.0.10 is dropped, and saved as a gap.
Right: the samples are saved, or `map` refuses. The control, station 0, has the same sender without the zeros."""

import socket
import sys
import time

from _live import FPS, Cluster, keep_time, packet, until, verdict

with Cluster(3) as cluster, socket.socket(type=socket.SOCK_DGRAM) as out:
    path = cluster.array_file({0: [0, 1, 2], 1: [0, 1, 2]})
    text = path.read_text().replace('sender = "127.0.0.1"', 'sender = "127.0.0.10"', 1)
    path.write_text(text.replace('sender = "127.0.0.1"', 'sender = "127.000.000.010"'))
    done = cluster.kahn("map", "--array", path, check=False)
    print(done.stdout.decode(), done.stderr.decode())
    if done.returncode == 2:
        verdict(None, "the address was refused")
    out.bind(("127.0.0.10", 0))
    start = int(time.time()) + 4
    cluster.submit("night", [0, 1], start, 3)
    keep_time()
    for frame in range((start - 2) * FPS, (start + 5) * FPS):
        until((frame + 1) / FPS)
        for station in 0, 1:
            for port in cluster.ports:
                out.sendto(packet(station, frame), ("127.0.0.1", port))
    cluster.reaches("night", "finished", 30)
    if cluster.judge("night", 0, start) != (3 * FPS, [], []):
        print("the control failed")
        sys.exit(2)
    count, zeros, _ = cluster.judge("night", 1, start)
    verdict(zeros and f"{len(zeros)} of {count} frames that were sent are zeros", "every frame was saved")
