"""Listeners have two antennas, and both hear a transmitter. It stops while one antenna's packets are lost for 0.3 s.
No clock steps, and no delay changes.

Right: only the lost packets are a gap. Control: there is a third antenna.
"""

import numpy as np

from antennas import _nights
from antennas._nights import *

SECONDS = 4


def noise(*key):
    return np.random.default_rng([len(key), *key]).standard_normal(FRAME, np.float32)


def heard(station, frame):
    signal = 0.7 * noise(frame) * (frame < (start + 1.1) * FPS)
    return np.rint(16 * (noise(station, frame) + signal)).astype(np.int8).tobytes()


_nights.samples = heard

with Cluster(3, rate=4 * RATE) as cluster:
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in range(2 + IS_CONTROL)})
    start = int(time.time()) + 5
    cluster.send(routes, start, lambda station, second, to: None if station == 0 and 1 <= second < 1.3 else 0)
    cluster.submit("night", routes, start, SECONDS)
    require(cluster.finishes("night", 60), "the night did not finish")
    zeros, wrong = cluster.judge("night", 0, start)
    print(*cluster.causes("night"), sep="\n")
    lost = [frame for frame in zeros if not 1 <= frame / FPS < 1.3]
    verdict(
        (lost or wrong) and f"frames that came on time are zeros at {spans(lost)}, of {SECONDS} s",
        "every frame that came is saved",
    )
