"""Twenty-one antennas see one source and a tone. Five have right clocks during the night, and a delay that changes across a break.
Each has a twin whose clock steps, and whose packets come at just the same moments with the same timestamps.

Right: no frame with a right timestamp is zeros, and none is saved at a wrong time.
Control: no delay changes and no clock steps. With `--noise` there is no sky, and no program can pass.
With `--paused` each listener in turn stands still until its socket has overflowed.
"""

import functools
import random
import sys

import numpy as np
from numpy.random import default_rng  # Else a sender imports it, as its first frame is due.

from antennas._nights import *

SECONDS, WIDTH, STATIONS = 14, 8, range(21)
FLUX = (
    0 if "--noise" in sys.argv else 0.37
)  # At 400 kHz, this shows as soon as the seeded sky's 0.12 does at 2.5 MHz.
TONE = (
    (0.3 * np.exp(2j * np.pi * 0.125 * np.arange(FRAME * WIDTH // 2))).astype(np.complex64).view(np.float32)
)
dice = random.Random(1)
LAGS = [lag for _ in range(99) for lag in [dice.uniform(0.1, 0.25)] * dice.randrange(5, 50)]
DROPS = [2, 3.5, 5, 6.5, 8]


@functools.lru_cache(64)
def noise(*key):
    return default_rng([len(key), *key]).standard_normal(FRAME * WIDTH, np.float32)


def heard(station, frame):
    return np.rint(16 * (noise(station, frame) + FLUX**0.5 * noise(frame) + TONE)).astype(np.int8).tobytes()


def starved(second):
    """A lag that wanders, and falls by 0.1 s across each drop of 0.15 s."""
    if any(0 <= second - at < 0.15 for at in DROPS):
        return None
    return (
        0
        if second > 9
        else LAGS[round(100 * second) + 900] - 0.1 * any(0 <= second - at < 0.4 for at in DROPS)
    )


def leap(before, hole, after):
    return lambda second: (
        before
        if second < hole[0]
        else None
        if second < hole[1]
        else after(second)
        if callable(after)
        else after
    )


def off(by, start=-99, end=99):
    return lambda second: by * (start <= second < end)


# By the second in a frame's stamp: its delay, or None if there is no such frame, and the errors of the two clocks.
PAIRS = {
    "a route drops 0.1 s, and returns 60 ms slower": (leap(0, (4, 4.1), 0.06), off(0), off(-0.06, 4.1)),
    "a lag of 0.2 s is dropped whole": (leap(0.2, (4, 4.2), 0), off(0), off(0.2, 4.2)),
    "a wandering lag drops packets": (starved, off(0), off(0.1, 5.15)),
    "a lag grows across a drop": (leap(0, (6, 6.3), leap(0.15, (9, 9.15), 0)), off(0), off(-0.15, 6.3, 9)),
    "a slow clock is set right before the night": (leap(0.2, (-2.2, -2), 0), off(-0.2, end=-2), off(0.2, -2)),
}


def plan(station, stamp, origin):
    """When the frame with this stamp is sent, and whose samples it has."""
    if station >= 2 * len(PAIRS) or IS_CONTROL:
        return stamp, stamp
    (delay, *errors), second = list(PAIRS.values())[station // 2], (stamp - origin * FPS) / FPS
    if (late := delay(second)) is not None:
        return stamp + round(late * FPS), stamp - round(errors[station % 2](second) * FPS)


class SkyAntennas(Sender):
    def send(self, out, frame):
        for station, ports in self.routes.items():
            if sent := plan(station, frame, self.origin):
                self.last[station] = max(self.last[station], sent[0])
                data = packet(station, frame, heard(station, sent[1]))
                heapq.heappush(self.queue, (self.last[station], next(self.order), data, ports))
        while self.queue and self.queue[0][0] <= frame:
            *_, data, ports = heapq.heappop(self.queue)
            for port in ports:
                out.sendto(data, ("127.0.0.1", port))


with Cluster(3, rate=RATE * WIDTH) as cluster:
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in STATIONS}, "--lateness", 0.5)
    start = int(time.time()) + 6
    antennas = SkyAntennas(
        routes=routes, origin=start, queue=[], order=itertools.count(), last=[0] * len(STATIONS)
    )
    cluster.senders.append(antennas)
    cluster.submit("night", routes, start, SECONDS)
    for listener, second in [(0, 1.5), (1, 4.5), (2, 7.5), (0, 10.5)] * ("--paused" in sys.argv):
        sleep_until(start + second)
        cluster.signal(signal.SIGSTOP, listener)
        time.sleep(2.9)
        cluster.signal(signal.SIGCONT, listener)
    require(cluster.finishes("night", 60), "the night did not finish")
    require(antennas.worst_delay < 0.1, "the sender was late")

    lost, wrong, length = 0, 0, FRAME * WIDTH
    for station in STATIONS:
        saved, zeros, others = cluster.output("night", station), [], []
        for index in range(SECONDS * FPS):
            stamp, frame = start * FPS + index, saved[index * length : (index + 1) * length]
            if frame == bytes(length):
                zeros += [index] * ((plan(station, stamp, start) or (0, 0))[1] == stamp)
            elif frame != heard(station, stamp):
                others.append(index)
        if station < 2 * len(PAIRS) or zeros or others:
            name = (
                ([*PAIRS][station // 2] + ", the twin that steps" * (station % 2))
                if station < 2 * len(PAIRS)
                else station
            )
            print(
                f"{name}: {len(zeros)} right frames lost ({spans(zeros)}), {len(others)} saved wrong ({spans(others)})"
            )
        lost, wrong = lost + len(zeros), wrong + len(others)
    verdict(
        (lost or wrong) and f"{lost} right frames are zeros, and {wrong} are saved at a wrong time",
        "every frame is judged rightly",
    )
