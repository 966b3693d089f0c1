"""A job waits for a worker, and a slow client mends it. The worker comes meanwhile. The mend reads the checkpoint
that the job resumes from, but the job has taken another and deleted that one, so the mend waits two minutes for the missing object.
Right: the mend is made within 45 s. In the control the job runs again before the mend begins."""

import signal
import subprocess
import sys
import time

from _known import KAHN, Proxy, Site, bucket, until, verdict

LIMIT = 45


def trial(is_early):
    with Site() as site:
        store, minio = bucket(site)
        far = Proxy(minio.port, delay=0.3)

        def job(amount):
            processes = {
                "src": {"kind": "count", "rate": 200},
                "shift": {"kind": "add", "amount": amount},
                "out": {"kind": "sink"},
            }
            return site.network("job", processes, [("src", "shift"), ("shift", "out")])

        site.workers(store, 1)
        site.kahn(store, "submit", job(1))
        until(lambda: site.saved(store, "job") > 4000, 30, "output")
        site.kahn(store, "cancel", "job")
        site.kahn(store, "submit", job(1), "--workers", 2)
        if not is_early:
            site.workers(store, 1)
            until(lambda: site.status(store, "job")["state"] == "running", 30, "the job runs")
        mend = site.start(
            KAHN, "submit", "--store", store, job(2), "--mend", env={"AWS_ENDPOINT_URL": far.url}
        )
        if is_early:
            until(lambda: any("/mends/" in put[1] for put in far.puts), 30, "the mend begins", 0.01)
            # Stands for a slower link, so that the outcome doesn't depend on the machine's load.
            mend.send_signal(signal.SIGSTOP)
            before = site.saved(store, "job")
            site.workers(store, 1)
            until(lambda: site.saved(store, "job") > before, 30, "the job runs")
            time.sleep(2)
            mend.send_signal(signal.SIGCONT)
        try:
            outcome = f"exits {mend.wait(LIMIT)}"
        except subprocess.TimeoutExpired:
            outcome = f"has not returned after {LIMIT} s"
        said = mend.log.read_text().strip()[-300:]
        print(story := f"the mend {outcome}, and the job is {site.status(store, 'job')['state']}. {said}")
        return None if mend.poll() == 0 else story


if trial(False):
    sys.exit(2)
verdict(trial(True), "the mend is made")
