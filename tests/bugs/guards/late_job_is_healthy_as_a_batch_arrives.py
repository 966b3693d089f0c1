"""A feeder sends a batch every 15 s, and the job works at a fifth of that rate. When a batch arrives between the two readings of `status`, its bytes
over 2 s are taken for the feed's rate, and a job that is over 30 s behind is called healthy.

Right: never `healthy` then. Control: the same bytes come evenly."""

import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from _guards import Cluster, conclude

PER_SECOND, SIZE = 10, 1024


def trial(batch):
    with Cluster() as c:
        work = {"kind": "command", "command": ["sh", "-c", "sleep 0.5; cat"], "size": SIZE}
        processes = {"sky": {"kind": "live", "size": SIZE}, "work": work, "out": {"kind": "sink"}}
        c.worker("--allow-programs")
        c.submit("night", processes, [{"from": "sky", "to": "work", "capacity": SIZE}, ("work", "out")])
        sent, is_over = [], threading.Event()

        def feed():
            feeder = c.spawn("feed", "night", "sky", stdin=subprocess.PIPE)
            while not is_over.is_set():
                feeder.stdin.write(bytes(SIZE * batch))
                feeder.stdin.flush()
                sent.extend([time.time()] * batch)
                is_over.wait(batch / PER_SECOND)

        feeding = threading.Thread(target=feed)
        feeding.start()
        time.sleep(40)
        looks, end = [], time.time() + 23
        while time.time() < end:
            status = c.status("night")
            looks.append(
                (time.time() - sent[status["sinks"]["out"]["saved_bytes"] // SIZE], status["verdict"])
            )
        is_over.set()
        feeding.join()
    wrong = [
        f"really {late:.0f} s behind, but {it}"
        for late, it in looks
        if late > 30 and it["health"] == "healthy"
    ]
    story = f"batches of {batch}: {len(wrong)} of {len(looks)} verdicts are wrong {wrong[:1]}"
    print(story + "\n", end="", flush=True)
    return story if wrong else None


with ThreadPoolExecutor(2) as pool:
    control, wrong = pool.map(trial, [1, 15 * PER_SECOND])
if control:
    sys.exit(2)
conclude(bool(wrong), wrong, "the verdicts tell how late the job is")
