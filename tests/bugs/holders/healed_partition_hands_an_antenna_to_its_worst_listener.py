"""Two racks cannot reach each other for 15 s. An antenna's two listeners in one rack hear every frame throughout; the third, in the other rack, misses some.
Right: no frame is lost, as when there is no cut. It needs root for network namespaces of its own."""

import time
from concurrent.futures import ThreadPoolExecutor

from _leads_live import *


def trial(is_cut, one_in):
    with Racks() as c:
        c.connect()
        antenna = c.send_to_both(lambda frame: frame % one_in == 0)
        start = int(time.time()) + 3
        c.submit("night", [0], start, 40)
        until(start + 5)
        if is_cut:
            c.cut()
        until(start + 20)
        c.repair()
        until(start + 40)
        assert antenna.worst_delay < 0.25, f"the sender was {antenna.worst_delay:.2f} s late"
        assert c.reaches("night", "finished", 40), c.status("night")
        frames, zeros, wrong = c.judge("night", 0, start)
        where = f", from {zeros[0] / FPS} to {zeros[-1] / FPS} s" if zeros else ""
        print(
            f"{'cut from 5 to 20 s' if is_cut else 'no cut'}, one listener misses one frame in {one_in}: {len(zeros + wrong)} of {frames} are lost{where}"
        )
        print(c.epochs())
        return bool(zeros or wrong)


if len(sys.argv) > 1:
    sys.exit(10 * trial(*map(int, sys.argv[1:])))
with ThreadPoolExecutor(4) as pool:
    control, *cuts = pool.map(lambda case: apart(__file__, case), [(0, 3), (1, 3), (1, 3), (1, 20)])
assert not control, "the control failed"
verdict(
    any(cuts) and f"in {sum(cuts)} of 3 partitions, frames that two listeners had heard became gaps",
    "no frame was lost",
)
