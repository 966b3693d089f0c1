"""A directory store with workers that allow programs, and the Python package pointed at it."""

import signal
import sys

import kahn

from _harness.site import KAHN, Site
from _harness.waits import comes_true, until

CONTROL = "--control" in sys.argv


class Lab(Site):
    def __init__(self, workers=0):
        super().__init__()
        self.env["KAHN_PYTHON"] = sys.executable
        self.cluster, self.workers = kahn.Cluster(self.store, binary=KAHN), []
        self.add_workers(workers)

    def add_workers(self, count, wait=True):
        for _ in range(count):
            place = f"127.0.0.1:{7100 + len(self.workers)}"
            self.workers.append(self.launch_worker("--allow-programs", "--listen", place, memory="1GiB"))
            self.workers[-1].address = place
        if count and wait:
            self.await_workers(len(self.living()))

    def living(self):
        return [worker for worker in self.workers if worker.poll() is None]

    def busy(self, job):
        """The living workers on which the job last ran."""
        places = str(self.status(job)["workers"])
        return [worker for worker in self.living() if worker.address in places]

    def host(self, job, process):
        """The worker that runs a process, which must be waiting."""

        def look():
            said = self.call("why", job, process, "--json", check=False).stdout.decode()
            found = [(said.find(it.address), it) for it in self.living() if it.address in said]
            return min(found, key=lambda it: it[0])[1] if found else None

        return until(look, 30, f"no worker runs {process}")

    def kill(self, *workers):
        for worker in workers:
            worker.send_signal(signal.SIGKILL)
        for worker in workers:
            worker.wait()

    def await_saved(self, job, count, sink="out", seconds=30):
        """Whether it saved that much before it failed or the time was up."""

        def look():
            status = self.status(job)
            return status["sinks"][sink]["saved_bytes"] >= count or status["state"] == "failed"

        comes_true(look, seconds, 0.1)
        return self.saved(job, sink) >= count

    def outcome(self, job, seconds=40):
        """Its state once it has stopped or the time is up, and the first line of its cause."""
        self.call("wait", job, check=False, timeout=seconds, may_time_out=True)
        status = self.status(job)
        return status["state"], (status.get("cause") or "").split("\n")[0][:300]
