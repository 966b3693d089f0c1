"""Three antennas hear a signal that repeats ten times a second. A switch drops all their packets for 1.2 s. Then
one antenna drops out for 0.3 s more, and returns with its clock 0.2 s slow.

Right: "a signal that repeats every second proves nothing", so no frame is saved at a wrong time. Control: no outage.
"""

import numpy as np

from antennas import _nights
from antennas._nights import *

SECONDS = 4


def noise(*key):
    return np.random.default_rng([len(key), *key]).standard_normal(FRAME, np.float32)


def heard(station, frame):
    return np.rint(16 * (noise(station, frame) + 0.7 * noise(frame % 10))).astype(np.int8).tobytes()


def delay(station, second, to):
    is_lost = (0 <= second < 1.2 and not IS_CONTROL) or (station == 0 and 1.5 <= second < 1.8)
    return None if is_lost else 0


_nights.samples = heard

with Cluster(3, rate=4 * RATE) as cluster:
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in range(3)})
    start = int(time.time()) + 5
    cluster.send(routes, start, delay, lambda station, second: -0.2 * (station == 0 and second >= 1.5))
    cluster.submit("night", routes, start, SECONDS)
    require(cluster.finishes("night", 60), "the night did not finish")
    _, wrong = cluster.judge("night", 0, start)
    verdict(
        wrong and f"samples that are 0.2 s off are saved at {spans(wrong)}, of {SECONDS} s",
        "the stepped clock is a gap",
    )
