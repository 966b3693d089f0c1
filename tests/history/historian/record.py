"""A record is a folder of `.jsonl` files, whose lines each have a `type` and a `time` in Unix seconds.

| type | fields |
| --- | --- |
| run | seed, seconds, rate, workers, python: the workload |
| fault | kind, start, hosts that it touched, whether it touched the `store`, whether it is `survivable`, and the least `seconds` that it lasted |
| status | job, start, and the object that kahn printed |
| read | job, sink, start, offset, length, crc32; `command` is follow or cat; `whole` if it read to the end |
| ack | job, durable, sent, start (the feeder's) |
| exit | command, job, start, code, errors (a worker's host), and whether the recorder `killed` it |
| over | none: the jobs have stopped, or should have, and workers may be ended |
| followed | job, sink, and the length and crc32 of all that a follower gave |
| events, members, why | what `events`, `workers` and `why` printed |
| withheld | job, start, and the `objects` of it that MinIO, asked by curl, did not serve from then to `time`; when the search that began then had `found` them |
| put | start, endpoint, and the HTTP `status` of a put by curl, tried while no job was saving |
| memory | peak, limit |

A fault that ends workers has a kind that begins with kill, lose, restart, destroy or power_cut.
"""

import json
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

Entry = dict[str, Any]


class Writer:
    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self.file = path.open("a", buffering=1)
        self.lock = threading.Lock()

    def note(self, type: str, **fields: Any) -> None:
        with self.lock:
            print(json.dumps({"type": type, "time": time.time(), **fields}), file=self.file)


def load(folder: Path) -> dict[str, list[Entry]]:
    """The entries of each type, oldest first."""
    entries = [json.loads(line) for path in folder.rglob("*.jsonl") for line in path.read_text().splitlines()]
    by_type = defaultdict(list)
    for entry in sorted(entries, key=lambda entry: entry["time"]):
        by_type[entry["type"]].append(entry)
    return by_type
