"""When a running job's output is saved, as a reader who follows a sink sees it."""

from __future__ import annotations

import subprocess
import threading
import time

from cluster import KAHN


class Arrivals:
    """Notes the time at which each record of a sink could be read."""

    def __init__(self, store: str, job: str, sink: str, record_bytes: int) -> None:
        self.times: list[float] = []
        command = [KAHN, "cat", job, sink, "--follow", "--store", store]
        self.thread = threading.Thread(target=self.follow, args=(command, record_bytes), daemon=True)
        self.thread.start()

    def follow(self, command: list[str], record_bytes: int) -> None:
        with subprocess.Popen(command, stdout=subprocess.PIPE) as cat:
            assert cat.stdout
            while len(cat.stdout.read(record_bytes)) == record_bytes:
                self.times.append(time.time())

    def wait_for(self, records: int) -> None:
        while len(self.times) < records:
            if not self.thread.is_alive():
                raise RuntimeError(f"the sink ended after {len(self.times)} records of {records}")
            time.sleep(0.01)

    def latencies(self, due: list[float]) -> list[float]:
        """How long after it was due each record arrived, once the job has stopped."""
        self.thread.join()
        return [arrived - at for arrived, at in zip(self.times, due, strict=True)]

    def catch_up(self, due: list[float], fault_at: float) -> float | None:
        """The seconds from a fault until, past its worst, the latency is no more than nine in ten were before."""
        timed = list(zip(self.latencies(due), self.times, strict=True))
        before = sorted(latency for latency, at in timed if at < fault_at)
        worst = max(range(len(before), len(timed)), key=timed.__getitem__)
        usual = before[len(before) * 9 // 10]
        return next((at - fault_at for latency, at in timed[worst:] if latency <= usual), None)
