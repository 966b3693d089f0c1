"""An antenna sends valid real-valued VDIF frames of 800 samples, and another one frames of 1,000.
Right: both are saved; or else the job does not finish as if all were well, and its cause names the packets' length."""

import time

from _leads_live import *

LENGTHS = {0: 1000, 1: 800}
REAL_RATE = 2 * RATE


def send(routes, until_second):
    keep_time()
    out, noise = socket.socket(type=socket.SOCK_DGRAM), random.Random(1)
    for second in range(int(time.time()) + 1, until_second):
        frames = [
            ((number + 1) * length / REAL_RATE, station, number, length)
            for station, length in LENGTHS.items()
            for number in range(REAL_RATE // length)
        ]
        for due, station, number, length in sorted(frames):
            until(second + due)
            header = struct.pack(
                "<4I16x", second - 946_684_800 + 5, number, (32 + length) // 8, 7 << 26 | station
            )
            data = header + bytes(96 + byte % 64 for byte in noise.randbytes(length))
            for port in routes[station]:
                out.sendto(data, ("127.0.0.1", port))


with Cluster(3) as c:
    routes = c.map(dict.fromkeys(LENGTHS))
    start = int(time.time()) + 3
    (sender := threading.Thread(target=send, args=(routes, start + 7))).start()
    c.submit("night", LENGTHS, start, 5)
    sender.join()
    c.reaches("night", "finished failed", 20)
    status, saved = c.status("night"), {station: c.saved("night", station) for station in LENGTHS}
    shares = {
        LENGTHS[station]: 1 - data.count(0) / len(data) if data else 0 for station, data in saved.items()
    }
    print(f"{status['state']}; share of saved bytes that are not 0, by frame length: {shares}")
    print(*(json.dumps(event)[:400] for event in c.events("night", "gap")[:2]), sep="\n")
if status["state"] != "finished" and "samples" in (status.get("cause") or ""):
    verdict(None, f"refused: {status['cause']}")
assert shares[1000] > 0.9, "the control failed"
verdict(
    shares[800] < 0.9
    and f"the job is {status['state']}, and the antenna with frames of 800 samples is all zeros",
    "both antennas were saved",
)
