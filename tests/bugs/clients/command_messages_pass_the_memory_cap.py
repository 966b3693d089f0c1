"""A `command` writes 600 MiB of warnings to its standard error, on a worker with `--memory 256MiB`.
Right: the worker does not keep them all in memory; it shows only the last 2,000 bytes."""

import contextlib
import os
from pathlib import Path

from _clients import Site, conclude, until

CAP = 256 << 20


def in_memory_files(worker):
    total = 0
    for link in Path(f"/proc/{worker.pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            total += link.stat().st_blocks * 512 if "memfd:" in os.readlink(link) else 0
    return total


def trial(target):
    with Site() as site:
        (worker,), most = site.workers(1, memory="256MiB"), [0]
        script = f"yes warning | head -c 600M {target}; sleep 2"
        processes = {
            "one": {"kind": "count", "tokens": 1},
            "run": {"kind": "command", "command": ["sh", "-c", script]},
            "out": {"kind": "sink"},
        }
        site.must("submit", site.network("job", processes))
        waiting = site.start("wait", "job")
        until(lambda: most.append(in_memory_files(worker)) or waiting.poll() is not None)
        print(f"{target}: the worker held {max(most) >> 20} MiB in memory files; exit {waiting.returncode}")
        return max(most)


assert trial(">/dev/null") < CAP, "the control failed"
held = trial(">&2")
conclude(held > CAP and f"a worker of 256 MiB held {held >> 20} MiB of messages", "it kept to its memory")
