"""A live job's Python sink writes to a database. The job is cancelled, the database is moved, and the job is mended with the new path.

It must go on, at least with the word that a refusal names, and end with every row once.
In the control the old path still leads to the database.
"""

import contextlib
import os
import sqlite3
import time

import kahn
import numpy as np
from _connectors import Site, comes_true, is_control, trimmed, until, verdict


class Rows(kahn.Sink):
    numbers = kahn.In(np.uint64, 1)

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


def network(path):
    made = kahn.Network("rows")
    made.chain(made.add("input", "live"), made.add("rows", Rows(str(path))))
    return made


with Site() as site:
    old, new = site.dir / "old.db", site.dir / "new.db"
    site.worker()
    job = site.cluster.submit(network(old))
    with job.feed("input") as feeder:
        feeder.write(np.arange(0, 20, dtype=np.uint64))
        until(lambda: trimmed(job, "input"), 30, "a checkpoint")
        time.sleep(2)
        feeder.write(np.arange(20, 40, dtype=np.uint64))
        until(lambda: len(rows(old)) == 40, 30, "the next rows", 0.01)
        job.cancel()
        feeder.write(np.arange(40, 60, dtype=np.uint64))
    time.sleep(1)
    old.rename(new)
    if is_control():
        old.symlink_to(new)
    try:
        try:
            site.cluster.mend(network(new))
        except kahn.BadInput as refusal:
            if "--keep-state rows" not in str(refusal):
                raise
            site.cluster.mend(network(new), keep_state="rows")
    except kahn.BadInput as refusal:
        verdict(f"the mend is refused, with workers of its build up: {' '.join(str(refusal).split())}", "")
    comes_true(lambda: job.status().state == "finished", 30)
    verdict(
        rows(new) != list(range(60)) and f"the job is {job.status().state} with {len(rows(new))} of 60 rows",
        "it went on at the new path",
    )
