"""A job writes to a SQLite file through a `kahn.Sink`, as examples/events/counts.py does. Its store is backed up as docs/backups.md
says, once before the job has run, and once half-way. Each backup is then tried out: `init --restored` without `--take-over`, and a worker.
Right: "A copy never changes the original, or the files that its jobs write." With --control no worker runs on a copy."""

import sqlite3

from _ops import *

SCRIPT = """
import sqlite3, sys
import kahn, numpy as np

class Database(kahn.Sink):
    rows = kahn.In(np.int64)

    def __init__(self, path):
        self.path = path

    def start(self, state):
        state.position = 0

    def connect(self, state, fresh):
        self.connection = sqlite3.connect(self.path)
        with self.connection as database:
            if fresh:
                database.execute("drop table if exists numbers")
                database.execute("create table numbers (position integer primary key, value)")

    def fire(self, state, rows):
        with self.connection as database:
            database.executemany("insert or ignore into numbers values (?, ?)", enumerate(rows.tolist(), state.position))
        state.position += len(rows)

if __name__ == "__main__":
    network = kahn.Network("job")
    network.chain(network.add("in", "live", size=80), network.add("database", Database(sys.argv[2])))
    kahn.Cluster(sys.argv[1]).submit(network)
"""

with Site() as site:
    store, path, wrong = site.dir / "store", site.dir / "numbers.db", []
    worker = lambda store: site.workers(store, 1, "--allow-programs", memory="1GiB")[0]
    feed = lambda store, at, data, *flags: site.kahn(
        store, "feed", "job", "in", "--offset", at, *flags, input=data
    )

    def values():
        try:
            return [
                value
                for (value,) in sqlite3.connect(path).execute("select value from numbers order by position")
            ]
        except sqlite3.OperationalError:
            return []

    def try_out(copy, act=lambda: None):
        site.kahn(copy, "init", "--restored")
        if not CONTROL:
            before, own = values(), worker(copy)
            act()
            comes_true(lambda: values() != before, 8)
            time.sleep(1)
            site.kill(own)

    (site.dir / "job.py").write_text(SCRIPT)
    site.run(sys.executable, "job.py", store, path)
    site.run("cp", "-a", store, "early")
    own = worker(store)
    feed(store, 0, counted(100), "--keep-open")
    until(lambda: site.status(store, "job")["live_sources"]["in"]["trimmed"], 60, "it has a checkpoint")
    site.kill(own)
    site.run("cp", "-a", store, "later")

    try_out("later", lambda: feed("later", 800, counted(50, start=9000), "--keep-open"))
    own = worker(store)
    feed(store, 800, counted(100, start=100))
    site.kahn(store, "wait", "job")
    site.kill(own)
    if strange := [value for value in values() if value >= 9000]:
        wrong.append(
            f"the original finished with {len(strange)} rows of the copy's test input in place of its own"
        )

    before = values()
    try_out("early")
    if values() != before:
        wrong.append(
            f"a worker on the earlier backup left {len(values())} of the finished original's {len(before)} rows"
        )
    verdict("; ".join(wrong), "the original's database is as it wrote it")
