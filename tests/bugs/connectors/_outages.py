"""A sink that writes to SQLite, and a way to take that database from it."""

import contextlib
import sqlite3

import kahn
import numpy as np


class Rows(kahn.Sink):
    """What it has not synced is lost with its connection."""

    numbers = kahn.In(np.uint64)
    factor = kahn.Setting(1)

    def __init__(self, path, patience=0.0):
        self.path, self.patience = str(path), patience

    def start(self, state):
        state.position = 0

    def execute(self, *statement):
        try:
            self.database.execute(*statement)
        except sqlite3.OperationalError as error:
            raise kahn.Temporary(error) from None

    def connect(self, state, fresh):
        self.database = sqlite3.connect(self.path, timeout=self.patience)
        if fresh:
            self.execute("drop table if exists rows")
        self.execute("create table if not exists rows (position integer primary key, number)")

    def fire(self, state, numbers):
        self.execute("replace into rows values (?, ?)", (state.position, int(numbers[0]) * self.factor))
        state.position += 1

    def sync(self, state):
        if self.database.in_transaction:
            self.execute("commit")


@contextlib.contextmanager
def outage(path, happens=True):
    with contextlib.closing(sqlite3.connect(path, isolation_level=None, timeout=60)) as database:
        if happens:
            database.execute("begin exclusive")
        yield


def rows(path):
    with (
        contextlib.suppress(sqlite3.Error),
        contextlib.closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as database,
    ):
        return database.execute("select position, number from rows order by position").fetchall()
    return []


def stall(job):
    return (job.status().json["stall"] or {}).get("cause", "")
