"""A mend with the `--afresh` that kahn itself advises sends a user's sink back to position 0, in the output that it has.

A stage sends each number to one of two SQLite sinks, which are written as in `examples/events/counts.py`. After 1,000
rows, the user edits that stage. kahn refuses the mend, and advises `--afresh` for the sinks. With it they get their first
state, but are told that they are not `fresh`. So later rows fall on the positions of earlier ones, and are dropped.
Every row must be in the tables, or the mend must be refused, as it is for `write_file`.

`--control` uses `--keep-state`.
"""

import sqlite3

import kahn
import numpy as np
from _reports import CONTROL, Lab

from _harness.verdicts import verdict
from _harness.waits import until


class Sort(kahn.Stage):
    numbers = kahn.In(np.int64, 1)
    low = kahn.Out(np.int64, 1)
    high = kahn.Out(np.int64, 1)

    def __init__(self, limit):
        self.limit = limit

    def fire(self, state, numbers):
        (self.low if numbers[0] % 10 < self.limit else self.high).write(numbers)


class Table(kahn.Sink):
    numbers = kahn.In(np.int64, 1)

    def __init__(self, path):
        self.path = path

    def start(self, state):
        state.position = 0

    def connect(self, state, fresh):
        self.database = sqlite3.connect(self.path)
        if fresh:
            self.database.execute("drop table if exists t")
            self.database.execute("create table t (position integer primary key, number)")
        (held,) = self.database.execute("select count(*) from t").fetchone()
        assert held >= state.position

    def fire(self, state, numbers):
        self.database.execute("insert or ignore into t values (?, ?)", (state.position, int(numbers[0])))
        state.position += 1

    def sync(self, state):
        self.database.commit()


def network(limit):
    network = kahn.Network("sorted")
    network.chain(network.add("input", "live", size=8), network.add("sort", Sort(limit)))
    for part in range(2):
        network.connect(f"sort.{part}", network.add(f"table_{part}", Table(str(lab.dir / f"{part}.db"))))
    return network


def rows():
    try:
        tables = [
            sqlite3.connect(lab.dir / f"{part}.db").execute("select number from t") for part in range(2)
        ]
        return sorted(number for table in tables for (number,) in table)
    except sqlite3.OperationalError:
        return []


with Lab(2) as lab:
    job = lab.cluster.submit(network(5))
    with job.feed("input") as feeder:
        feeder.write(np.arange(1000))
        until(lambda: len(rows()) == 1000, 40, "the first rows were not written")
        network(6).save(lab.dir / "new.json")
        done = lab.call("submit", "new.json", "--mend", check=False)
        if done.returncode:
            print(done.said)
            done = lab.call(
                "submit",
                "new.json",
                "--mend",
                "--keep-state" if CONTROL else "--afresh",
                "table_*",
                check=False,
            )
        print("the mend exited", done.returncode, done.said, done.stdout.decode().strip())
        feeder.write(np.arange(1000, 1010))
    state, cause = lab.outcome("sorted")
    left = rows()
verdict(
    f"the job is {state}: {cause}"
    if state != "finished"
    else left != list(range(1010)) and f"the job has finished, and its tables hold {len(left)} of 1010 rows",
    "the tables hold all 1010 rows",
)
