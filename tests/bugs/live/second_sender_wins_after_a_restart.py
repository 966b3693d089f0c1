"""A second, wrongly numbered antenna starts sending as station 0, 5 s after the right one. Later the owner is restarted.
Right: the sender that began first is kept throughout, so no frame of the second is saved."""

import time
from concurrent.futures import ThreadPoolExecutor

from _live import *


def trial(restarts):
    with (
        Cluster(3) as c,
        socket.socket(type=socket.SOCK_DGRAM) as first,
        socket.socket(type=socket.SOCK_DGRAM) as second,
    ):
        ports = c.map({0: [0, 1, 2]})[0]
        for sender, port in zip([second, first], sorted([free_port(), free_port()])):
            sender.bind(("127.0.0.1", port))
        start = int(time.time()) + 2

        def send():
            keep_time()
            for frame in range(int(time.time() * FPS), (start + 21) * FPS):
                until((frame + 1) / FPS)
                for port in ports:
                    first.sendto(packet(0, frame), ("127.0.0.1", port))
                    if frame > (start + 3) * FPS:
                        second.sendto(packet(0, frame)[:32] + b"\x55" * FRAME, ("127.0.0.1", port))

        (sending := threading.Thread(target=send)).start()
        c.submit("night", [0], start, 20)
        until(start + 10)
        if restarts:
            c.kill(0)
            c.start(0)
        sending.join()
        assert c.reaches("night", "finished", 40)
        _, zeros, wrong = c.judge("night", 0, start)
        print(
            f"{'one' if restarts else 'no'} restart: the second sender's samples at {spans(wrong)}; zeros at {spans(zeros)}"
        )
        return wrong


with ThreadPoolExecutor() as pool:
    control, wrong = pool.map(trial, [False, True])
assert not control, "the control failed"
verdict(
    wrong and f"{len(wrong)} frames of the second sender were saved as station 0, at {spans(wrong)}",
    "the first sender was kept",
)
