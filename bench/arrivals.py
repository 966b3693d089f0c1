"""When a running job's output is saved, as a reader who follows a sink sees it."""

from __future__ import annotations

import itertools
import math
import statistics
import subprocess
import threading
import time

from cluster import KAHN

# A job has caught up once its lag is within this many seconds of the usual: roughly, and fully.
CAUGHT_UP = (1.5, 0.5)


class Arrivals:
    """Notes the time at which each record of a sink could be read."""

    def __init__(self, store: str, job: str, sink: str, record_bytes: int) -> None:
        self.times: list[float] = []
        command = [KAHN, "cat", job, sink, "--follow", "--store", store]
        self.cat = subprocess.Popen(command, stdout=subprocess.PIPE)
        self.thread = threading.Thread(target=self.follow, args=(record_bytes,), daemon=True)
        self.thread.start()

    def follow(self, record_bytes: int) -> None:
        with self.cat as cat:
            assert cat.stdout
            while len(cat.stdout.read(record_bytes)) == record_bytes:
                self.times.append(time.time())

    def stop(self) -> None:
        self.cat.kill()

    def wait_for(self, records: int) -> None:
        while len(self.times) < records:
            if not self.thread.is_alive():
                raise RuntimeError(f"the sink ended after {len(self.times)} records of {records}")
            time.sleep(0.01)

    def latencies(self, due: list[float]) -> list[float]:
        """How long after it was due each record arrived, once the job has stopped."""
        self.thread.join()
        return [arrived - at for arrived, at in zip(self.times, due, strict=True)]


def fault_costs(
    lags: list[tuple[float, float]], faults: list[float], usual: float | None = None
) -> list[str]:
    """Says what each fault cost, given when each record was saved and its lag.

    Lag is counted above `usual`, by default its median before the first fault, and until the next fault.
    """
    if usual is None:
        usual = statistics.median([lag for at, lag in lags if at < min(faults, default=math.inf)] or [0])
    costs = []
    for fault, following in itertools.pairwise([*faults, math.inf]):
        since = [(at - fault, lag - usual) for at, lag in lags if fault <= at < following]
        if not since:
            costs.append("nothing was saved after it")
            continue
        endings = ", ".join(lateness(since, limit) for limit in CAUGHT_UP)
        costs.append(
            f"furthest behind {max(lag for _, lag in since):.2f} s above the usual {usual:.2f}; {endings}"
        )
    return costs


def lateness(lags: list[tuple[float, float]], limit: float) -> str:
    """Says until when the lag was over a limit."""
    late = [index for index, (_, lag) in enumerate(lags) if lag >= limit]
    if not late:
        return f"never {limit} s"
    if late[-1] + 1 < len(lags):
        return f"under {limit} s again after {lags[late[-1] + 1][0]:.1f} s"
    return f"still over {limit} s after {lags[-1][0]:.1f} s"
