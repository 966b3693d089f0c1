"""One of two racks is cut off from the other and from the antennas for about 25 s, and both still reach the store. Two of an antenna's three listeners are
in the other rack, and hear every frame. Right: no frame is lost, as when the cut-off rack has only two workers. It needs root for network namespaces of its own."""

import time
from concurrent.futures import ThreadPoolExecutor

from _leads_live import *


def trial(far_workers):
    with Racks() as c:
        c.connect()
        c.kill(*range(3 + far_workers, 6))
        c.await_workers(3 + far_workers)
        antenna = c.send_to_both(lambda frame: False)
        start = int(time.time()) + 3
        c.submit("night", [0], start, 35)
        until(start + 3 + random.random())
        c.cut(packets_too=True)
        until(start + 28)
        c.repair()
        until(start + 35)
        assert antenna.worst_delay < 0.25, f"the sender was {antenna.worst_delay:.2f} s late"
        assert c.reaches("night", "finished", 40), c.status("night")
        frames, zeros, wrong = c.judge("night", 0, start)
        print(
            f"{far_workers} workers cut off from 3 s to 28 s: {len(zeros + wrong)} of {frames} frames are lost ({spans(zeros)})"
        )
        print(c.epochs().replace(str(start)[:-3], ".."))
        return bool(zeros or wrong)


if len(sys.argv) > 1:
    sys.exit(10 * trial(int(sys.argv[1])))
with ThreadPoolExecutor(6) as pool:
    outcomes = list(pool.map(lambda case: apart(__file__, [case]), [2, 2] + [3] * 10))
assert not any(outcomes[:2]), "a control failed"
verdict(
    any(outcomes)
    and f"in {sum(outcomes)} of 10 partitions, frames that two listeners had heard were saved as zeros",
    "no frame was lost",
)
