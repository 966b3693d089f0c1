"""Unread bytes are turned into seconds by dividing all of a feed's bytes by the job's age, which is its rate only if both began together.
A feeder runs for 45 s before the first worker is up. The job then stays that far behind, and is called healthy.
(The reverse takes longer to show: a job that starts 200 s before its feeder keeps up, and is said to be falling behind.)
Right: `falling behind` or `catching up`, or at least `unchecked`. The control's job and feeder begin together."""

import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from _guards import Cluster, conclude

LEAD, PER_SECOND, SIZE = 45, 10, 1024
LATE = {"falling_behind", "catching_up"}


def trial(lead):
    with Cluster() as c:
        # It takes as long as the sky does.
        work = {"kind": "command", "command": ["sh", "-c", "sleep 0.09; cat"], "size": SIZE}
        processes = {"sky": {"kind": "live", "size": SIZE}, "work": work, "out": {"kind": "sink"}}
        channels = [{"from": "sky", "to": "work", "capacity": SIZE}, ("work", "out")]
        c.submit("night", processes, channels)
        sent, is_over = [], threading.Event()

        def feed():
            feeder = c.spawn("feed", "night", "sky", stdin=subprocess.PIPE)
            while not is_over.wait(1 / PER_SECOND):
                feeder.stdin.write(bytes(SIZE))
                feeder.stdin.flush()
                sent.append(time.time())

        feeding = threading.Thread(target=feed)
        feeding.start()
        time.sleep(lead)
        c.worker("--allow-programs")
        looks, end = [], time.time() + 7
        while time.time() < end:
            status = c.status("night")
            if status["state"] == "running" and (saved := status["sinks"]["out"]["saved_bytes"] // SIZE):
                looks.append((sent[-1] - sent[saved - 1], status["verdict"]))
            time.sleep(0.2)
        is_over.set()
        feeding.join()
    assert looks, "the job has saved nothing"
    wrong = [
        f"really {late:.0f} s behind, but {verdict}"
        for late, verdict in looks
        if (late < 5 and verdict["health"] in LATE) or (late > 30 and verdict["health"] == "healthy")
    ]
    story = f"the feeder {lead} s ahead: {len(wrong)} of {len(looks)} verdicts are wrong {wrong[:1]}"
    print(story + "\n", end="", flush=True)
    return story if wrong else None


with ThreadPoolExecutor(2) as pool:
    control, wrong = pool.map(trial, [0, LEAD])
if control:
    sys.exit(2)
conclude(bool(wrong), wrong, "the verdicts tell how late the job is")
