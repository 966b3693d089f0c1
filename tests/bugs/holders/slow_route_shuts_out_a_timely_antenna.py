"""The map has `--lateness 2`, since one antenna's packets take 1.2 s. Every clock is right. Its timely neighbour misses a second.
Right: the neighbour loses only that second. So it does if its own route takes 0.6 s, and the other 1.7 s. In the control the slow
route takes 0.5 s."""

import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from _leads_live import FPS, Cluster, keep_time, packet, spans, until, verdict

SLOW, TIMELY, SILENCE, SECONDS = 0, 1, range(4 * FPS, 5 * FPS), 20


def lost(delays):
    with Cluster(4) as cluster:
        routes = cluster.map({SLOW: [0, 1, 2], TIMELY: [0, 1, 2], 2: [3], 3: [3]}, "--lateness", 2)
        start, is_over = int(time.time()) + 5, threading.Event()

        def send():
            keep_time()
            out, frame = socket.socket(type=socket.SOCK_DGRAM), int(time.time() * FPS)
            while not is_over.is_set():
                frame += 1
                until((frame + 1) / FPS)
                for station, ports in routes.items():
                    sent = frame - int(delays.get(station, 0) * FPS)
                    if station != TIMELY or sent - start * FPS not in SILENCE:
                        for port in ports:
                            out.sendto(packet(station, sent), ("127.0.0.1", port))

        threading.Thread(target=send, daemon=True).start()
        cluster.submit("night", routes, start, SECONDS)
        assert cluster.reaches("night", "finished", 70)
        is_over.set()
        zeros = {station: cluster.judge("night", station, start)[1] for station in routes}
        print(f"routes of {delays} s:", {station: spans(frames) for station, frames in zeros.items()})
        return [frame for frame in zeros[TIMELY] if frame not in SILENCE]


with ThreadPoolExecutor() as pool:
    control, *cases = pool.map(lost, [{SLOW: 0.5}, {SLOW: 1.2}, {SLOW: 1.7, TIMELY: 0.6}])
frames = max(cases, key=len)
assert not control, "the control failed"
verdict(frames and f"the timely antenna is lost at {spans(frames)}", "the timely antenna is whole")
