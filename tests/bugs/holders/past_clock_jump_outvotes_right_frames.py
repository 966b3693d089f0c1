"""An antenna's clock is 5 s ahead for one second, and is then right again. When that time really comes, only one of its
three listeners gets its packets. Right: those frames are saved, as they are without the earlier jump."""

import time
from concurrent.futures import ThreadPoolExecutor

from _clocks import MistimedAntennas
from _leads_live import *


def trial(jump):
    with Cluster(3) as c:
        routes, start = c.map({station: [0, 1, 2] for station in range(3)}), int(time.time()) + 5
        MistimedAntennas(
            c,
            routes,
            lambda station, second: jump * (station == 0 and 2 <= second - start < 3),
            lambda station, second, port: station == 0 and port != c.ports[0] and 6 <= second - start < 10,
        )
        c.submit("night", [0], start, 14)
        assert c.reaches("night", "finished", 60), c.status("night")
        _, zeros, wrong = c.judge("night", 0, start)
        lost = sorted(frame for frame in zeros + wrong if frame >= 4 * FPS)
        text = f"a jump of {jump} s at 2-3 s: of the right frames that a listener heard later, {spans(lost)} are lost"
        print(text + "\n", end="")
        return text if lost else None


with ThreadPoolExecutor(2) as pool:
    control, outcome = pool.map(trial, [0, 5])
assert not control, f"the control failed: {control}"
verdict(outcome, "every right frame that a listener heard was saved")
