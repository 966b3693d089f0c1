"""The worker that runs a `write_file` is paused and replaced. Then comes a `set`, and the job finishes. The worker wakes.
Right: the finished file stays as it is, and equals `kahn reference --changes`."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from _clients import Site, conclude, until


def has_open(worker, path):
    return any(os.path.realpath(link) == str(path) for link in Path(f"/proc/{worker.pid}/fd").iterdir())


def trial(ending):
    with Site() as site:
        workers, path = site.workers(2), site.dir.resolve() / "values.bin"
        processes = {
            "numbers": {"kind": "count", "tokens": 400, "rate": 25, "group": "all"},
            "scale": {"kind": "map", "group": "all"},
            "out": {"kind": "write_file", "path": str(path), "group": "all"},
        }
        site.must("submit", site.network("job", processes))
        until(lambda: path.exists() and path.stat().st_size > 200)
        (writer,) = (worker for worker in workers if has_open(worker, path))
        writer.send_signal(signal.SIGSTOP)
        reached = path.stat().st_size
        until(lambda: path.stat().st_size > reached + 80)
        site.must("set", "job", "scale", "mul=1000")
        site.must("wait", "job")
        site.write("status.json", site.must("status", "job", "--json"))
        site.must("reference", "job.json", "right", "--changes", "status.json")
        right = np.fromfile(site.dir / "right/out.bin", "<u8")
        assert np.array_equal(np.fromfile(path, "<u8"), right), "it was wrong before the worker woke"
        writer.send_signal(ending)
        time.sleep(3)
        now = np.fromfile(path, "<u8")
        changed = int((now != right).sum()) if len(now) == len(right) else len(right)
        print(f"{ending.name}: the job is {site.status('job')['state']}, and {changed} values have changed")
        return changed


with ThreadPoolExecutor() as pool:
    control, *woken = pool.map(trial, [signal.SIGKILL, *[signal.SIGCONT] * 3])
assert not control, "the control failed"
conclude(
    any(woken) and f"a woken worker put old values over up to {max(woken)} of a finished job's 400",
    "the finished file did not change",
)
