"""A short night of antennas whose clocks and routes go wrong on a schedule, in seconds from the job's start."""

import heapq
import itertools
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _clocks import HEADER
from _leads_live import FPS, Cluster, Sender, comes_true, packet, spans, until


class ScheduledAntennas(Sender):
    """`error(station, second)` is a clock's error, and `delay(station, second)` a packet's, or None if it is not sent.
    Assign no setting meanwhile: the packets that are under way would be lost."""

    def __init__(self, cluster, routes, start, error, delay, date_ahead):
        super().__init__(
            date_ahead,
            routes=routes,
            origin=start,
            error=error,
            delay=delay,
            queue=[],
            order=itertools.count(),
        )
        cluster.senders.append(self)

    def send(self, out, frame):
        second = (frame - self.origin * FPS) / FPS
        for station, ports in self.routes.items():
            if (delay := self.delay(station, second)) is not None:
                stamp = frame + round(self.error(station, second) * FPS)
                data = packet(station, stamp)[:HEADER] + packet(station, frame)[HEADER:]
                heapq.heappush(self.queue, (frame + round(delay * FPS), next(self.order), data, ports))
        while self.queue and self.queue[0][0] <= frame:
            *_, data, ports = heapq.heappop(self.queue)
            for port in ports:
                out.sendto(data, ("127.0.0.1", port))


def none(station, second):
    return 0


def begins_last(late):
    return {"delay": lambda station, second: None if station == late and second < -2 else 0}


def night(name, listeners, error=none, delay=none, act=None, flags=(), date_ahead=0, workers=3, seconds=14):
    """Returns each station's frames that are zeros, and those that are wrong; or None if the job or the sender was late."""
    with Cluster(workers) as cluster:
        routes = cluster.map(listeners, *flags)
        start = int(time.time()) + 6
        antennas = ScheduledAntennas(cluster, routes, start, error, delay, date_ahead)
        cluster.submit("night", listeners, start, seconds)
        if act:
            act(cluster, antennas, start)
        until(start + seconds)
        if not comes_true(lambda: cluster.status("night")["state"] == "finished", 30):
            print(f"{name}: the job did not finish: {cluster.events('night')[-2:]}", flush=True)
            return None
        found = {station: cluster.judge("night", station, start)[1:] for station in listeners}
        told = [f"{it}: zeros {spans(z)}, wrong {spans(w)}" for it, (z, w) in found.items() if z or w]
        late = f"the sender was up to {antennas.worst_delay:.2f} s late"
        print(f"{name}: {'; '.join(told) or 'every frame is right'} ({late})", flush=True)
        return found if antennas.worst_delay < 0.15 else None


def timely_night(name, **settings):
    return night(name, **settings) or night(name, **settings) or night(name, **settings)


def with_control(trial, control, **both):
    """Runs two nights side by side."""
    with ThreadPoolExecutor() as pool:
        runs = [
            pool.submit(timely_night, name, **both | own)
            for name, own in [("trial", trial), ("control", control)]
        ]
        found = [run.result() for run in runs]
    require(None not in found)
    return found


def require(holds):
    if not holds:
        print("the control failed")
        sys.exit(2)


def within(frames, begin, end):
    return [frame for frame in frames if begin * FPS <= frame < end * FPS]


def bad(frames):
    zeros, wrong = frames
    return sorted(zeros + wrong)
