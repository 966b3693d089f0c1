"""The leader and one more of a job's workers freeze together (SIGSTOP), while a fresh worker joins every 2 s.
Right: the job saves again within 10 s (15 s are allowed), as it does when nobody joins."""

import signal
import sys
import time

from _history import Cluster, chain, until

WATCH = 40


def outage(gap):
    with Cluster() as cluster:
        first = [cluster.worker() for _ in range(4)]
        cluster.submit(chain("job", 4), "--workers", 4)
        until(lambda: cluster.saved("job") > 1600, "output")
        leader = cluster.leader()
        victims = [leader, next(address for address in first if address != leader)]
        for address in victims:
            cluster.workers[address].send_signal(signal.SIGSTOP)
        began = time.time()
        time.sleep(0.5)
        before, due, said = cluster.saved("job"), began + 1, set()
        while time.time() < began + WATCH + 10:
            if gap and due <= time.time() < began + WATCH:
                cluster.worker(memory="64MiB")
                due += gap
            status = cluster.status("job")
            # A new leader commits the few tokens that were on their way, which is no recovery.
            if status["sinks"]["out"]["saved_bytes"] > before + 800:
                break
            if time.time() > began + 12:
                said.add(
                    (
                        status["state"],
                        status["cause"],
                        str(status["stall"] and status["stall"]["cause"]),
                        status["verdict"]["health"],
                    )
                )
            time.sleep(0.2)
        length = time.time() - began
        events = [(round(e["time"] - began, 1), e["event"], e.get("cause")) for e in cluster.events("job")]
        print(
            f"{f'a worker joins every {gap} s' if gap else 'nobody joins'}: no output for {length:.1f} s; status after 12 s: {said}; events: {events}"
        )
        return length


control, tried = outage(None), outage(2)
assert control < 12, "the control is too slow to judge by"
print(
    f"{'WRONG' if tried > 15 else 'RIGHT'}: the job stood still for {tried:.1f} s while workers joined, and {control:.1f} s when none did"
)
sys.exit(tried > 15)
