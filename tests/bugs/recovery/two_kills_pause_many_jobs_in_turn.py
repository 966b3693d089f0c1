"""Sixty small paced jobs, which save a token a minute, share three workers. One is killed, and the leader 0.2 s
later; both are restarted.
Right: every job runs again within 15 s, as it does when the kills are 6 s apart."""

import json
import sys
import time

from _history import Cluster, chain, until

JOBS = 60


def pause(gap):
    with Cluster() as cluster:
        workers = [cluster.worker(memory="512MiB") for _ in range(3)]
        for number in range(JOBS):
            network = chain(f"job{number}", 3, rate=2)
            network["processes"]["add2"] = {"kind": "zip", "counts": [120], "group": "g2"}
            cluster.submit(network)

        def paused():
            jobs = map(json.loads, cluster.kahn("jobs", "--json").stdout.splitlines())
            return [job for job in jobs if job["state"] != "running"]

        until(lambda: not paused(), "the jobs")
        time.sleep(3)
        workers.remove(leader := cluster.leader())
        cluster.workers[workers[0]].kill()
        time.sleep(gap)
        cluster.workers[leader].kill()
        for _ in range(2):
            cluster.worker(memory="512MiB")
        time.sleep(1)
        began, causes = time.time(), set()
        while (jobs := paused()) and time.time() < began + 100:
            causes = {job["cause"] for job in jobs}
            time.sleep(0.5)
        events = [event for number in range(JOBS) for event in cluster.events(f"job{number}")]
        longest = max(event["paused_ms"] for event in events if event["event"] == "recovery") / 1000
        print(f"kills {gap} s apart: the longest recovery took {longest:.1f} s; last causes: {causes}")
        return longest


control, tried = pause(6), pause(0.2)
assert control < 15, "the control is too slow to judge by"
print(
    f"{'WRONG' if tried > 15 else 'RIGHT'}: a job was paused for {tried:.1f} s after two kills 0.2 s apart, and {control:.1f} s after two that were 6 s apart"
)
sys.exit(tried > 15)
