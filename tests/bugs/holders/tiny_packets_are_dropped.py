"""K1. Antennas send valid VDIF frames of 40 complex samples, of 80 real ones, and of 500 complex ones.
Right: all are saved."""

import time

from _leads_live import *

# Each station's bytes in a frame, and whether they are complex.
FORMATS = {0: (1000, 1), 1: (80, 1), 2: (80, 0)}


def send(routes, until_second):
    keep_time()
    out = socket.socket(type=socket.SOCK_DGRAM)
    for second in range(int(time.time()) + 1, until_second):
        frames = [
            ((number + 1) * length / (2 * RATE), station, number, length, is_complex)
            for station, (length, is_complex) in FORMATS.items()
            for number in range(2 * RATE // length)
        ]
        for due, station, number, length, is_complex in sorted(frames):
            until(second + due)
            words = second - 946_684_800 + 5, number, (32 + length) // 8, is_complex << 31 | 7 << 26 | station
            for port in routes[station]:
                out.sendto(struct.pack("<4I16x", *words) + bytes([150]) * length, ("127.0.0.1", port))


with Cluster(3) as c:
    routes = c.map(dict.fromkeys(FORMATS))
    start = int(time.time()) + 3
    (sender := threading.Thread(target=send, args=(routes, start + 7))).start()
    c.submit("night", FORMATS, start, 5)
    sender.join()
    assert c.reaches("night", "finished", 40), "the job did not finish"
    # The real parts of these samples are never 0.
    shares = [1 - c.saved("night", station)[::2].count(0) / (5 * RATE) for station in FORMATS]
    print("the share of each antenna that is saved:", shares)
assert shares[0] > 0.5, "the control failed"
verdict(min(shares) < 0.5 and "the antennas with short frames are gaps", "all antennas were saved")
