"""Two racks of three workers reach the store but not each other for 640 s. One holds an antenna; the other has just rebooted, and has a lossy listener of it.
Right: released samples never change, so a job that read them at once and one that reads them after the repair and a restart both save them, as after a cut of 40 s.
It takes about 750 s, and needs root for network namespaces of its own."""

import time
from concurrent.futures import ThreadPoolExecutor

from _leads_live import *


def trial(cut_for, has_reader):
    with Racks() as c:
        c.connect()
        c.send_to_both(lambda frame: frame % 20 == 7)
        start, seconds = int(time.time()) + 3, cut_for + 40
        c.submit("later", [0], start, seconds)
        c.kahn("cancel", "later")  # It keeps its samples, as a job that lags or waits does.
        if has_reader:
            c.submit("night", [0], start, seconds)
        until(start + 5)
        c.kill(3, 4, 5)
        until(start + 15)
        c.cut()
        c.start(3, 4, 5)
        until(start + 15 + cut_for)
        before = c.status("later")["live_sources"]["antenna_0"]
        print(
            f"cut for {cut_for} s; before the repair: {before}",
            *([f"night has saved {c.saved_seconds('night')} s"] if has_reader else []),
        )
        c.repair()
        until(start + seconds)
        if has_reader:
            c.reaches("night", "finished failed", 20)
            time.sleep(2)
            c.kill(*range(6))  # A worker that has read the antenna remembers its old holders.
            c.start(*range(6))
            c.await_workers(6)
        c.submit("later", [0], start, seconds)
        is_wrong = False
        for name in ["night"] * has_reader + ["later"]:
            c.reaches(name, "finished failed", 40)
            status, (frames, zeros, wrong) = c.status(name), c.judge(name, 0, start)
            lost = [frame for frame in zeros + wrong if frame < before["durable"] // FRAME]
            print(
                f"  {name} is {status['state']} ({status.get('cause')}) with {frames} frames; of those durable before the repair,",
                f"{len(lost)} are zeros ({spans(lost)}), {len(set(lost) - set(c.reported(name, 0)))} with no gap event",
            )
            is_wrong |= bool(lost) or status["state"] != "finished"
        print(c.epochs())
        return is_wrong


if len(sys.argv) > 1:
    sys.exit(10 * trial(*map(int, sys.argv[1:])))
with ThreadPoolExecutor(3) as pool:
    control, *long = pool.map(lambda case: apart(__file__, case), [(40, 1), (640, 1), (640, 0)])
assert not control, "the control failed"
verdict(
    any(long)
    and "after a partition of over 600 s, samples that had been released whole were read as zeros, or a job did not finish",
    "both jobs saved every released sample",
)
