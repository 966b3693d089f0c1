"""Workers with spares, on a directory store."""

import json

from _harness.site import Site, address
from _harness.waits import comes_true, until

OVER = ("finished", "deadlocked", "failed", "out_of_memory", "cancelled")


class Cluster(Site):
    def start(self, count, *flags, **more):
        """The first worker leads."""
        self.workers = getattr(self, "workers", {})
        self.env.setdefault("KAHN_LOG", "info")
        for _ in range(count):
            worker = self.launch_worker(*flags, **more)
            self.workers[address(worker)] = worker
            self.await_workers(sum(it.poll() is None for it in self.workers.values()))

    def host(self, job, process):
        """The worker of a process that is waiting, once the job has started."""

        def look():
            said = self.call("why", job, process, "--json", check=False).stdout
            return next(
                (
                    it["worker"]
                    for it in json.loads(said or "{}").get("waits") or []
                    if it["process"] == process
                ),
                None,
            )

        until(lambda: self.status(job)["origin"], 30, "the job starts")
        return until(look, 20, f"{process} waits somewhere")

    def state(self, job):
        return self.status(job)["state"]

    def await_end(self, job, seconds):
        comes_true(lambda: self.state(job) in OVER, seconds)
        return self.status(job)

    def show(self, job):
        origin = self.status(job)["origin"]
        for event in self.events(job):
            rest = {key: value for key, value in event.items() if key not in ("time", "waits")}
            print(f"{event['time'] - origin:6.2f}", json.dumps(rest)[:300])
