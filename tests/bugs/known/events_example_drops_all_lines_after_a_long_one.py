"""A sender of examples/events/listen.py writes 100 events, one line of 70 kB, and 100 more events. Needs $KAHN_SOURCE.

The only loss that the example names is at its own death. Right: the 200 events are counted. Control: the line has 60 kB.
"""

import contextlib
import os
import socket
import sqlite3
import sys
from pathlib import Path

from _harness.ports import free_port
from connectors._connectors import Site, comes_true, is_control, until, verdict

EXAMPLE, EVENTS = Path(os.environ["KAHN_SOURCE"], "examples/events"), b'{"user": 7}\n' * 100


def counted():
    with (
        contextlib.suppress(sqlite3.Error),
        contextlib.closing(sqlite3.connect(site.dir / "counts.db")) as database,
    ):
        return database.execute("select coalesce(sum(events), 0) from counts where user = 7").fetchone()[0]


with Site() as site:
    site.worker()
    site.await_workers(1)
    site.execute(sys.executable, EXAMPLE / "counts.py", "counts.db")
    listener = site.launch(sys.executable, EXAMPLE / "listen.py", port := free_port())
    until(lambda: "listening" in listener.log.read_text(), 30, "the listener starts")
    long = b'{"user": 8, "note": "%s"}\n' % (b"x" * (60_000 if is_control() else 70_000))
    with socket.create_connection(("127.0.0.1", port)) as sender:
        sender.sendall(EVENTS + long + EVENTS)
    comes_true(lambda: counted() == 200, 12)
    print("the listener runs:", listener.poll() is None, *listener.log.read_text().splitlines()[-1:])
    verdict(
        counted() != 200 and f"{counted()} of 200 events are counted, and the sender saw no error",
        "every event is counted",
    )
