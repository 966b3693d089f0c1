"""A correlator runs on two of four workers. Short jobs are submitted beside it, one after another. Both of its workers are killed.

Trigger: each short job has just over 1,000 processes and channels, so its start has the correlator's plans thrown away.
With --control they have just under 1,000.

Right: the correlator runs again while the short jobs go on.
"""

import threading
import time

from _plans import CONTROL, Cluster, chains, correlator

from _harness.processes import end
from _harness.verdicts import conclude
from _harness.waits import comes_true, until

with Cluster() as cluster:
    cluster.start(5, "2GiB")
    cluster.submit(correlator(400, "j", rate=0.01), "--workers", 2)
    until(lambda: cluster.saved("j"), 120, "the correlator runs")
    done, enough = [], threading.Event()

    def submit_short_jobs():
        while not enough.is_set():
            net = chains(490 if CONTROL else 510, f"short{len(done)}", rate=None)
            net.d["processes"]["count0"]["tokens"] = 1
            cluster.submit(net)
            done.append(net)
            time.sleep(0.25)

    submitter = threading.Thread(target=submit_short_jobs, daemon=True)
    submitter.start()
    until(lambda: len(done) > 2, 60, "short jobs come")
    end(*[cluster.worker_at(place) for place in cluster.status("j")["workers"]])
    began = time.time()
    recovery = lambda: [event for event in cluster.events("j") if event["event"] == "recovery"]
    has_recovered = comes_true(recovery, 40, 1)
    seen = f"{time.time() - began:.0f} s after the kill, beside {len(done)} short jobs"
    cause = cluster.status("j")["cause"]
    enough.set()
    submitter.join()
    began = time.time()
    until(recovery, 120, "it recovers once no more come", 0.5)
conclude(
    not has_recovered,
    f"it is still paused {seen} ({cause}), and ran {time.time() - began:.0f} s after the last of them",
    f"it runs {seen}",
)
