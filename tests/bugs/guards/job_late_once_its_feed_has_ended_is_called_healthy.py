"""A producer feeds 10 tokens a second for 25 s to a stage that takes 2 a second, and ends the stream. The job has 100 s of work left in a queue.
Right: while its saved output is over 20 s late, the job is not `healthy`, and `behind_seconds` is over 10.
The control leaves the stream open, and goes on feeding."""

import contextlib
import subprocess
import threading
import time

from _health import CONTROL, KAHN, Cluster, conclude, slow

with Cluster() as c:
    c.worker("--allow-programs", threads=4)
    c.watch()
    processes = {"events": {"kind": "live"}, "work": slow(0.5), "out": {"kind": "sink"}}
    c.submit("night", processes, ["events>work", "work>out"])
    feeder = c.launch(KAHN, "feed", "night", "events", stdin=subprocess.PIPE)

    def produce():
        began = time.time()
        with contextlib.suppress(BrokenPipeError), feeder.stdin:
            for number in range(600 if CONTROL else 250):
                time.sleep(max(0, began + number / 10 - time.time()))
                feeder.stdin.write(bytes(8))
                feeder.stdin.flush()

    threading.Thread(target=produce, daemon=True).start()
    time.sleep(18)
    c.look("night", 80)
    time.sleep(12)
    looks = []
    for _ in range(5):
        looks.append(c.look("night", 80))
        time.sleep(1)
assert all(late > 20 for late, *_ in looks), "the job was not late"
wrong = [look for look in looks if "healthy" in look[2:] or (look[1] or 0) < 10]
late, told = (wrong or looks)[-1][:2]
conclude(
    wrong,
    f"{len(wrong)} of 5 looks call the job healthy: it is {late:.0f} s late, and says {told} s",
    "its lag is told",
)
