"""While a night runs, another is submitted for other antennas, on another host. Neither array file names stations, so
both have 0 and 1. Right: the second is refused, or the first night goes on with its own antennas' samples."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

from _live import *

OTHER_HOST = "127.0.0.9"


def trial(submits):
    with Cluster(3) as c, socket.socket(type=socket.SOCK_DGRAM) as other:
        routes = c.map({0: None, 1: None})
        c.antennas(routes)
        start = int(time.time()) + 3
        c.submit("west", [0, 1], start, 14)
        until(start + 3)
        if submits:
            array = c.array_file({0: None, 1: None})
            array.write_text(array.read_text().replace("127.0.0.1", OTHER_HOST))
            c.kahn("observe", "--array", array, "--name", "east", "--channels", 64, "--submit", check=False)
        other.bind((OTHER_HOST, 0))
        for frame in range(int(time.time() * FPS), (start + 15) * FPS):
            until((frame + 1) / FPS)
            for station, ports in routes.items():
                for port in ports:
                    data = packet(station, frame)[:32] + packet(station + 7, frame)[32:]
                    other.sendto(data, ("127.0.0.1", port))
        assert c.reaches("west", "finished", 40)
        _, zeros, wrong = c.judge("west", 0, start)
        text = f"the first night has zeros at {spans(zeros)}, and the other array's samples at {spans(wrong)}"
        print(f"second night submitted: {submits}; {text}")
        return text if wrong or len(zeros) > FPS else None


with ThreadPoolExecutor() as pool:
    control, wrong = pool.map(trial, [False, True])
assert not control, f"the control failed: {control}"
verdict(wrong, "the first night kept its antennas")
