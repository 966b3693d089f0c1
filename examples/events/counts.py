"""Counts each user's events in every second, and writes each count to SQLite exactly once.

    kahn worker --allow-programs &
    python counts.py counts.db
    python listen.py 7600 &
    echo '{"user": 7}' | nc -q0 127.0.0.1 7600
    sqlite3 counts.db 'select * from counts'

The input is what `listen.py` feeds: events as lines of JSON, and a line such as `@1800000000` as each second begins.
"""

import collections
import contextlib
import json
import logging
import re
import sqlite3
import sys
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import kahn
import numpy as np
from numpy.typing import NDArray

ROW = np.dtype([("second", "<i8"), ("user", "<i8"), ("events", "<i8")])
ROWS_IN_TOKEN = 4096


class Count(kahn.Stage):
    text = kahn.In(np.uint8, may_end=True)
    rows = kahn.Out(ROW, most=ROWS_IN_TOKEN)
    fewest = kahn.Setting(1, low=1)
    """Smaller counts are left out. Try `kahn set counts count fewest=10`."""

    def start(self, state: SimpleNamespace) -> None:
        state.rest, state.second, state.counts = b"", 0, collections.Counter()
        state.due = []

    def reads(self, state: SimpleNamespace) -> list[kahn.In]:
        return [] if state.due else [self.text]

    def fire(self, state: SimpleNamespace, text: NDArray[np.uint8] | None) -> None:
        if state.due:
            self.rows.write(np.array(state.due[:ROWS_IN_TOKEN], ROW))
            del state.due[:ROWS_IN_TOKEN]
        elif text is not None:
            # A token may end within a line.
            *lines, state.rest = (state.rest + text.tobytes()).split(b"\n")
            for line in filter(None, lines):
                self.take(state, line)
        elif state.counts:
            self.close_second(state)
        else:
            raise kahn.End

    def take(self, state: SimpleNamespace, line: bytes) -> None:
        if re.fullmatch(rb"@\d{10}", line):
            # A listener that has restarted may mark a second again.
            if int(line[1:]) > state.second:
                self.close_second(state)
                state.second = int(line[1:])
            return
        with contextlib.suppress(ValueError, RecursionError):
            match json.loads(line):
                case {"user": int(user)} if 0 <= user < 1 << 63:
                    state.counts[user] += 1
                    return
        logging.getLogger("counts").warning("this is no event: %r", line[:80])

    def close_second(self, state: SimpleNamespace) -> None:
        state.due += [
            (state.second, user, count)
            for user, count in state.counts.items()
            if count >= self.fewest
        ]
        state.counts.clear()


class Database(kahn.Sink):
    """A row's key is its position in the stream, so a replay finds its rows there, and adds none."""

    rows = kahn.In(ROW)

    def __init__(self, path: Path) -> None:
        self.path = path

    def start(self, state: SimpleNamespace) -> None:
        state.position = 0

    def connect(self, state: SimpleNamespace, fresh: bool) -> None:
        self.connection = sqlite3.connect(self.path, timeout=1)
        with self.transaction() as database:
            if fresh:
                database.execute("drop table if exists counts")
                database.execute(
                    "create table counts (position integer primary key, second, user, events)"
                )
            (held,) = database.execute(
                "select coalesce(max(position) + 1, 0) from counts"
            ).fetchone()
        if held < state.position:
            raise RuntimeError(
                f"{self.path} has {held} rows, but was given {state.position}"
            )

    def fire(self, state: SimpleNamespace, rows: NDArray[Any]) -> None:
        """Its commits are durable, which leaves nothing for `sync` to do."""
        numbered = (
            (position, *row)
            for position, row in enumerate(rows.tolist(), state.position)
        )
        with self.transaction() as database:
            database.executemany(
                "insert or ignore into counts values (?, ?, ?, ?)", numbered
            )
        state.position += len(rows)

    @contextlib.contextmanager
    def transaction(self) -> Iterator[sqlite3.Connection]:
        try:
            # By default a commit does not sync its folder, and a power cut can undo it.
            self.connection.execute("pragma synchronous = extra")
            with self.connection:
                self.connection.execute("begin immediate")
                yield self.connection
        except sqlite3.OperationalError as error:
            if error.sqlite_errorcode in (sqlite3.SQLITE_BUSY, sqlite3.SQLITE_FULL):
                raise kahn.Temporary(error) from None
            raise


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    network = kahn.Network("counts")
    network.chain(
        network.add("lines", "live", size="4KiB"),
        network.add("count", Count()),
        network.add("database", Database(Path(sys.argv[1]).absolute())),
    )
    kahn.Cluster().submit(network)
