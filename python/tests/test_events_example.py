"""The example that counts a socket's events into SQLite."""

import collections
import contextlib
import socket
import sqlite3
import subprocess
import sys
from pathlib import Path

import numpy as np
from conftest import wait_until

EXAMPLE = Path(__file__).resolve().parents[2] / "examples/events"


def test_every_event_is_counted_once_through_kills(empty, start_worker, tmp_path, monkeypatch):
    monkeypatch.setenv("KAHN_STORE", empty.store)
    path, sent, random = tmp_path / "counts.db", collections.Counter(), np.random.default_rng()
    subprocess.run([sys.executable, EXAMPLE / "counts.py", path], check=True)

    def totals():
        with (
            contextlib.closing(sqlite3.connect(path)) as database,
            contextlib.suppress(sqlite3.OperationalError),
        ):
            return dict(database.execute("select user, sum(events) from counts group by user"))

    def send(sender):
        users = (random.zipf(1.1, 20_000) % 100_000).tolist()
        sender.sendall(b"@1800000000\n" + b"".join(b'{"user": %d}\n' % user for user in users))
        sent.update(users)

    with contextlib.ExitStack() as stack:
        line = [sys.executable, EXAMPLE / "listen.py", "0"]
        listener = stack.enter_context(subprocess.Popen(line, stdout=subprocess.PIPE))
        stack.callback(listener.kill)
        address = "127.0.0.1", int(listener.stdout.readline().split()[-1])
        silent, *senders = (stack.enter_context(socket.create_connection(address)) for _ in range(3))
        silent.sendall(b'{"user": ')
        for sender in senders:
            worker = start_worker("--allow-programs")
            send(sender)
            wait_until(lambda: totals() == sent)
            send(sender)
            worker.kill()
        start_worker("--allow-programs")
        wait_until(lambda: totals() == sent)
    empty.job("counts").stop()
    assert totals() == sent
