"""A job has many live sources with a few bytes each, and its store is slow to answer reads of them.
Right: the worker asks for all at once. With only a few at a time, such a job falls ever further behind a distant store."""

import re
import sys
import threading
from pathlib import Path

from _known import Site, bucket, until, verdict

sys.path.append(str(Path(__file__).parents[1] / "leads"))
from _leads_store import Proxy

SOURCES = 40
asked, is_first, is_all, is_released = set(), threading.Event(), threading.Event(), threading.Event()


def hold_read(data):
    read = re.match(rb"GET (\S+/journal/\S+) .*range: bytes", data, re.DOTALL)
    if read and not is_released.is_set():
        asked.add(read[1])
        is_first.set()
        if len(asked) == SOURCES:
            is_all.set()
        is_released.wait()


with Site() as site:
    store, minio = bucket(site)
    names = [f"in_{n}" for n in range(SOURCES)]
    processes = {name: {"kind": "live"} for name in names} | {
        "join": {"kind": "zip"},
        "out": {"kind": "sink"},
    }
    channels = [(name, f"join.{n}") for n, name in enumerate(names)] + [("join", "out")]
    site.kahn(store, "submit", site.network("wide", processes, channels))
    for name in names:
        site.kahn(store, "feed", "wide", name, input=bytes(800))
    site.workers(store, 1, env={"AWS_ENDPOINT_URL": Proxy(minio.port, hold_read).url})
    assert is_first.wait(60), "nothing was read"
    is_all.wait(15)
    is_released.set()
    count = len(asked)
    until(lambda: site.saved(store, "wide") == 800, 60, "the job saves all")
verdict(count < SOURCES and f"{count} of {SOURCES} small reads ran at once", "all reads ran at once")
