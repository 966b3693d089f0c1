"""A job that runs with --workers 4 is submitted again, which changes nothing. Later all four workers die, and three come back.
Right: the job carries on with three, as it does without the second submit."""

import sys
import time

from _history import Cluster, chain, until


def pause(submits):
    with Cluster() as cluster:
        workers = [cluster.worker() for _ in range(4)]
        for _ in range(submits):
            cluster.submit(chain("job", 4), "--workers", 4)
            before = cluster.saved("job")
            until(lambda: cluster.saved("job") > before + 1600, "output")
        for signal in (19, 9):
            for address in workers:
                cluster.workers[address].send_signal(signal)
        for _ in range(3):
            cluster.worker()
        began, before = time.time(), cluster.saved("job")
        while cluster.saved("job") <= before + 80 and time.time() < began + 40:
            time.sleep(0.2)
        status = cluster.status("job")
        print(
            f"{submits} submit(s): after {time.time() - began:.1f} s the job is {status['state']}; cause: {status['cause']}; {status['verdict']}"
        )
        return time.time() - began


control, tried = pause(1), pause(2)
assert control < 15, "the control is too slow to judge by"
print(
    f"WRONG: after a second submit the job saved nothing for {tried:.0f} s on three workers"
    if tried > 15
    else "RIGHT: the job carried on with three workers"
)
sys.exit(tried > 15)
