"""An antenna at the right rate sends all of its frames, and also, a second apart, two stray packets whose frame numbers are too high. All its good
frames are then dropped for 2.5 s, and saved as zeros.

Right: garbage is dropped, and changes nothing, as on df82f81. Control: one stray packet."""

import socket
import struct
import sys
import time

from _live import FPS, Cluster, packet, spans, verdict


class Damaging(socket.socket):
    """Follows some packets with a copy in whose frame number a bit is flipped."""

    marked = ()

    def sendto(self, data, address):
        if data in self.marked:
            (number,) = struct.unpack_from("<I", data, 4)
            super().sendto(data[:4] + struct.pack("<I", number | 1 << 12) + data[8:], address)
        return super().sendto(data, address)


def zeros(strays):
    with Cluster(3) as cluster:
        routes = cluster.map({0: None, 1: None})
        start = int(time.time()) + 3
        Damaging.marked = [packet(0, (start + 2 + n) * FPS + 50) for n in range(strays)]
        cluster.antennas(routes)
        cluster.submit("job", [0, 1], start, 8)
        assert cluster.reaches("job", "finished", 40)
        count, lost, wrong = cluster.judge("job", 0, start)
        print(f"{strays} stray packets: {count} frames, zeros at {spans(lost)}, {len(wrong)} wrong")
        return lost + wrong


socket.socket = Damaging
if zeros(1):
    print("the control failed")
    sys.exit(2)
lost = zeros(2)
verdict(lost and f"two stray packets cost {len(lost)} good frames", "no good frame was lost")
