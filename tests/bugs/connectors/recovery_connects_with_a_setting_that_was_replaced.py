"""A Python sink has its database's path as a `kahn.Setting`. The database is moved, `kahn set` names the new place, and rows arrive there.
After later checkpoints the worker is killed, and another is started.

The job must go on with the value that is in force, and end with every row once. The control kills no worker.
"""

import contextlib
import os
import sqlite3

import kahn
import numpy as np
from _connectors import Site, comes_true, is_control, trimmed, until, verdict


class Rows(kahn.Sink):
    numbers = kahn.In(np.uint64, 1)
    path = kahn.Setting("")

    def __init__(self, path):
        self.path = path

    def start(self, state):
        state.position = 0

    def connect(self, state, fresh):
        if not fresh and not os.path.exists(self.path):
            raise RuntimeError(f"{self.path} is gone")
        self.database = sqlite3.connect(self.path, isolation_level=None)
        if fresh:
            self.database.execute("drop table if exists rows")
            self.database.execute("create table rows (position integer primary key, number)")

    def fire(self, state, numbers):
        self.database.execute("replace into rows values (?, ?)", (state.position, int(numbers[0])))
        state.position += 1


def rows(path):
    with (
        contextlib.suppress(sqlite3.Error),
        contextlib.closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as database,
    ):
        return [number for (number,) in database.execute("select number from rows order by position")]
    return []


with Site() as site:
    old, new = site.dir / "old" / "rows.db", site.dir / "new" / "rows.db"
    (site.dir / "data").mkdir()
    # Two names for one folder, as when a server has an old address and a new one.
    for path in (old, new):
        path.parent.symlink_to(site.dir / "data")
    network = kahn.Network("rows")
    network.chain(network.add("input", "live"), network.add("rows", Rows(str(old))))
    worker = site.worker()
    job = site.cluster.submit(network)
    feeder = job.feed("input")
    feeder.write(np.arange(0, 20, dtype=np.uint64))
    until(lambda: len(rows(old)) == 20, 30, "the first rows")
    job.set("rows", path=str(new))
    for end in (40, 60, 80):
        feeder.write(np.arange(end - 20, end, dtype=np.uint64))
        until(lambda: trimmed(job, "input") >= 8 * (end - 20) and len(rows(new)) == end, 40, "a checkpoint")
    until(lambda: trimmed(job, "input") >= 8 * 60, 40, "a checkpoint")
    old.parent.unlink()
    if not is_control():
        worker.kill()
        site.worker()
    feeder.write(np.arange(80, 100, dtype=np.uint64))
    feeder.close()
    comes_true(lambda: job.status().state == "finished", 30)
    status = job.status()
    print(status.json["changes"], status.state, status.cause)
    verdict(
        (status.state, rows(new)) != ("finished", list(range(100)))
        and f"the job is {status.state} with {len(rows(new))} of 100 rows: {str(status.cause).splitlines()[0]}",
        "it went on with the new path",
    )
