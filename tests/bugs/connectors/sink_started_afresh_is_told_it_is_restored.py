"""The job of examples/events/counts.py has written five counts, and is mended with `--afresh database`. Three more counts follow.
Needs $KAHN_SOURCE.

The database must end with those three, whether or not it keeps the first five. It is also right if the mend is refused.
With --new-path the mend also names a new database. The control mends without `--afresh`.
"""

import contextlib
import os
import sqlite3
import sys
from pathlib import Path

from _connectors import Site, comes_true, is_control, until, verdict

from _harness.networks import network

EXAMPLE = str(Path(os.environ["KAHN_SOURCE"], "examples/events/counts.py").absolute())


def users(path):
    with contextlib.suppress(sqlite3.Error), contextlib.closing(sqlite3.connect(path)) as database:
        return [user for (user,) in database.execute("select user from counts order by position")]


def file_for(path):
    processes = {
        "lines": {"kind": "live", "size": "4KiB"},
        "count": {"kind": "python", "file": EXAMPLE, "class": "Count"},
        "database": {
            "kind": "python",
            "file": EXAMPLE,
            "class": "Database",
            "parameters": {"path": str(path)},
        },
    }
    return site.network_file(network("counts", processes, ["lines>count", "count>database"]))


def send(numbers):
    feeder.write((b"".join(b'{"user": %d}\n' % it for it in numbers) + b"@1800000000\n").ljust(4096, b"\n"))


with Site() as site:
    path, job = site.dir / "counts.db", site.cluster.job("counts")
    site.worker()
    site.call("submit", file_for(path))
    with job.feed("lines") as feeder:
        send([1, 2, 3, 4, 5])
        until(lambda: users(path) == [1, 2, 3, 4, 5], 30, "the first counts")
        path = site.dir / "new.db" if "--new-path" in sys.argv else path
        mend = site.call(
            "submit", file_for(path), "--mend", *["--afresh", "database"] * (not is_control()), check=False
        )
        if mend.returncode == 2 and not is_control():
            verdict("", f"the mend is refused: {mend.said}")
        send([6, 7, 8])
    comes_true(lambda: job.status().state == "finished", 20)
    status, held = job.status(), users(path)
    verdict(
        (status.state != "finished" or held not in ([6, 7, 8], [1, 2, 3, 4, 5, 6, 7, 8]))
        and f"the mend exited {mend.returncode} and the job is {status.state}, with counts for the users {held}"
        + (f": {status.cause.splitlines()[0]}" if status.cause else ", and none for 6, 7 and 8"),
        f"the database has the users {held}",
    )
