"""The array's common clock is 0.2 s fast, and is set right at one instant, before the night begins. Its five antennas
see a source. Three of them have a route that is 0.15 s longer, which is within `--lateness`.

Right: the listeners follow, as they do without a source, and the night has its frames. Control: the routes are equal.
"""

import numpy as np

from antennas import _nights
from antennas._nights import *

SECONDS, STATIONS = 4, range(5)


def noise(*key):
    return np.random.default_rng([len(key), *key]).standard_normal(FRAME, np.float32)


def heard(station, frame):
    return np.rint(16 * (noise(station, frame) + 0.7 * noise(frame))).astype(np.int8).tobytes()


_nights.samples = heard

with Cluster(3, rate=8 * RATE) as cluster:
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in STATIONS})
    start = int(time.time()) + 7
    cluster.send(
        routes,
        start,
        lambda station, second, to: 0.15 * (station >= 2 and not IS_CONTROL),
        lambda station, second: 0.2 * (second < -2),
    )
    cluster.submit("night", routes, start, SECONDS)
    require(cluster.finishes("night", 60), "the night did not finish")
    flaws = sum(len(frames) for station in STATIONS for frames in cluster.judge("night", station, start))
    verdict(
        flaws
        and f"{flaws} of {len(STATIONS) * SECONDS * FPS} frames are not saved, though every clock is right",
        "every frame is saved",
    )
