"""examples/events/listen.py is killed and restarted within one second. One user has events before and after. Needs $KAHN_SOURCE.

The example "counts each user's events in every second, and writes each count to SQLite exactly once".
Right: the table has one row for each second and user. Control: the restart takes over a second.
"""

import contextlib
import os
import socket
import sqlite3
import sys
import time
from pathlib import Path

from _harness.ports import free_port
from _harness.processes import end
from _harness.waits import sleep_until
from connectors._connectors import Site, is_control, until, verdict

EXAMPLE, ROUNDS = Path(os.environ["KAHN_SOURCE"], "examples/events"), 6


def listen_and_send():
    listener = site.launch(sys.executable, EXAMPLE / "listen.py", port := free_port())
    until(lambda: "listening" in listener.log.read_text(), 30, "the listener starts", 0.01)
    send(port)
    return listener, port


def send(port):
    with socket.create_connection(("127.0.0.1", port)) as sender:
        sender.sendall(b'{"user": 7}\n' * 10)


with Site() as site:
    site.worker()
    site.await_workers(1)
    site.execute(sys.executable, EXAMPLE / "counts.py", "counts.db")
    listener, port = listen_and_send()
    for _ in range(ROUNDS):
        sleep_until(int(time.time()) + 2)
        send(port)
        time.sleep(0.25)
        end(listener)
        time.sleep(is_control())
        listener, port = listen_and_send()
    time.sleep(4)
    with contextlib.closing(sqlite3.connect(site.dir / "counts.db")) as database:
        rows = database.execute(
            "select second, group_concat(events, ' and ') from counts group by second, user having count(*) > 1"
        ).fetchall()
    verdict(
        rows and f"{len(rows)} seconds have two counts for one user, such as {rows[0]}",
        "each second has one count",
    )
