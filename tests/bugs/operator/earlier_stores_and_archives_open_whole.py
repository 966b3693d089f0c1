"""Each earlier release fills a directory, a directory with etcd and a bucket: a job that has finished, with enough sinks to be archived, one that is
killed half-way, and a fed one with used and unread input. df82f81 also frees some output into an archive.
Right: this build gives the same output and events, finishes both jobs with the right bytes, and completes the archive. It builds 82c55b8."""

import os
import struct

from _operators import *
from _own_kinds import SOURCE, build

SINKS, TOKENS, INPUT = 300, 3000, os.urandom(24_000)
numbers = lambda count: struct.pack(f"<{count}Q", *range(count))


def trial(site, old, can_free, store, etcd):
    folder = Path(tempfile.mkdtemp(dir=site.dir))
    then = lambda *words, **more: site.kahn(store, *words, binary=old, **more)
    now = lambda *words, **more: site.kahn(store, *words, **more)
    files = lambda name: {path.name: path.read_bytes() for path in (folder / name).glob("*.bin")}
    events = lambda kahn: [
        (it["time"], it["event"])
        for it in map(json.loads, kahn("events", "wide", "--json").stdout.splitlines())
    ]
    if etcd:
        then("init", "--etcd", etcd.url)
    wide = {"n": {"kind": "count", "tokens": 50}, "fork": {"kind": "fork"}}
    wide |= {f"out{n}": {"kind": "sink"} for n in range(SINKS)}
    then(
        "submit",
        site.network("wide", wide, [("n", "fork"), *((f"fork.{n}", f"out{n}") for n in range(SINKS))]),
    )
    # Its sink can save only what is fed, so it is half-way however slow the machine is.
    joined = {
        "sky": {"kind": "live"},
        "n": {"kind": "count", "tokens": TOKENS},
        "both": {"kind": "gather"},
        "out": {"kind": "sink"},
    }
    then("submit", site.network("joined", joined, [("sky", "both.0"), ("n", "both.1"), ("both", "out")]))
    then("submit", site.network("fed", {"sky": {"kind": "live"}, "out": {"kind": "sink"}}, [("sky", "out")]))
    feed = lambda kahn, end, *more: [
        kahn("feed", job, "sky", *more, input=INPUT[:end]) for job in ("joined", "fed")
    ]
    feed(then, 8000, "--keep-open")
    workers = site.workers(store, 2, binary=old)
    then("wait", "wide")
    for job in "joined", "fed":
        until(
            lambda: site.status(store, job, binary=old)["live_sources"]["sky"]["trimmed"],
            60,
            "input is freed",
        )
    if can_free:
        then("export", "fed", folder / "archive", "--free")
    site.kill(*workers)
    feed(then, 16_000, "--keep-open")
    then("export", "wide", folder / "before")
    saved, told = then("cat", "joined", "out").stdout, events(then)

    now("export", "wide", folder / "after")
    checks = {
        "the finished job": files("after")
        == files("before")
        == {f"out{n}.bin": numbers(50) for n in range(SINKS)},
        "its events": events(now) == told,
        "the saved output": now("cat", "joined", "out").stdout == saved != b"",
    }
    now("init")
    workers = site.workers(store, 2)
    for job in "joined", "fed":
        now("feed", job, "sky", "--offset", 16_000, input=INPUT[16_000:])
        now("wait", job)
    site.kill(*workers)
    now("export", "fed", folder / "archive", "--free")
    pairs = (INPUT[8 * n : 8 * n + 8] + struct.pack("<Q", n) for n in range(TOKENS))
    checks["the resumed job"] = now("cat", "joined", "out").stdout == b"".join(pairs)
    checks["the archive"] = files("archive") == {"out.bin": INPUT}
    return [f"{what} in {store}" for what, is_right in checks.items() if not is_right]


with Site() as site:
    first = build(site, "first", (SOURCE / "examples/smooth/src/main.rs").read_text(), "82c55b8")
    etcd, _, wrong = Etcd(site).start(), Minio(site).start(), []
    for name, old, can_free in ("first", first, False), ("second", os.environ["OLD"], True):
        for store, log in (f"{name}-plain", None), (f"{name}-shared", etcd), (f"s3://kahn/{name}", etcd):
            wrong += trial(site, old, can_free, store, log)
verdict(wrong and f"these differ: {', '.join(wrong)}", "all opened whole")
