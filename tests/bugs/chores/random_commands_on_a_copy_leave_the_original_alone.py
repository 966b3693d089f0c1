"""A stopped cluster has antennas' samples on its disks, and jobs that write files and a database. Its store is copied in several
ways, and each copy gets a random series of commands, with its own workers, some of them on the original's disks.

docs/backups.md: "A copy never changes the original, or what its jobs write outside the store". Right: every file of the original,
and its etcd, are as they were, and its jobs then finish. The seed is fixed, unless one is given."""

import hashlib
import os
import random
import sqlite3
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "live"))
from _live import Cluster, Etcd, comes_true, end, verdict

from _harness.networks import network

CHOICE = random.Random(int(next((word for word in sys.argv if word.isdigit()), 1)))
STEPS, LINE = 30, b"a token\n"
SINK = """
import sqlite3
import kahn, numpy as np

class Database(kahn.Sink):
    rows = kahn.In(np.uint64)

    def __init__(self, path):
        self.path = path

    def start(self, state):
        state.position = 0

    def connect(self, state, fresh):
        self.connection = sqlite3.connect(self.path)
        if fresh:
            self.connection.executescript("drop table if exists rows; create table rows (position primary key, value)")

    def fire(self, state, rows):
        with self.connection:
            self.connection.execute("insert or ignore into rows values (?, ?)", (state.position, rows.tobytes()))
        state.position += 1
"""
JOBS = "file", "database", "late_file", "late_database"


def network_of(cluster, job, amount=0, **changes):
    path = str(cluster.dir / "outside" / job)
    if job.endswith("file"):
        out = {"kind": "write_file", "path": path, **changes}
    else:
        out = {"kind": "python", "file": str(cluster.dir / "sink.py"), "parameters": {"path": path}}
    processes = {"sky": {"kind": "live"}, "add": {"kind": "add", "amount": amount}, "out": out}
    processes |= {"fork": {"kind": "fork"}, "kept": {"kind": "sink"}}
    return cluster.network_file(network(job, processes, ["sky>add", "add>fork", "fork.0>out", "fork.1>kept"]))


def contents(cluster, etcd):
    found = {"etcd": etcd and etcd.ctl("get", "", "--prefix").stdout}
    for folder in cluster.dir / "store", cluster.dir / "outside", *cluster.disks:
        for path in folder.rglob("*"):
            digest = path.is_file() and hashlib.sha256(path.read_bytes()).digest()
            found[str(path.relative_to(cluster.dir))] = path.stat().st_mode, digest
    return found


def random_command(cluster, copy):
    job, address = CHOICE.choice(JOBS), f"127.0.0.1:{CHOICE.choice(cluster.ports)}"
    folder = f"{copy}-{CHOICE.randrange(3)}"
    same = lambda: network_of(cluster, job)
    mended = lambda: network_of(cluster, job, CHOICE.randrange(3), replace=CHOICE.random() < 0.5)
    consent = CHOICE.choice([[], ["--afresh", "out"], ["--clear", "out"], ["--afresh", "add"]])
    # A job that is submitted after its `rm` is a new one, and didn't come with the copy.
    is_there = lambda: cluster.kahn("status", job, "--store", copy, check=False).returncode == 0
    return CHOICE.choice(
        [
            lambda: ["submit", same()] if is_there() else ["jobs"],
            lambda: ["submit", mended(), "--mend", *consent],
            lambda: ["run", mended(), "--mend", "--workers", 1, "--threads", 1, *consent],
            lambda: ["feed", job, "sky", "--offset", len(LINE) * (not job.startswith("late"))],
            lambda: ["set", job, "add", "amount=7"],
            lambda: ["stop", job],
            lambda: ["cancel", job],
            lambda: ["rm", CHOICE.choice([job, "night"])],
            lambda: ["free", job, "kept", "--below", len(LINE)],
            lambda: ["export", job, folder, "--free"],
            lambda: ["export", "night", folder, "--input"],
            lambda: ["init", *CHOICE.choice([[], ["--new-key"], ["--restored"]])],
            lambda: ["map", "--array", cluster.array_file({0: [2, 1, 0]})],
            lambda: ["drain", address],
            lambda: ["give-up", "night"],
        ]
    )()


def abuse(cluster, copy):
    worker = None
    for _ in range(STEPS):
        if CHOICE.random() < 0.2:
            number = CHOICE.randrange(3)
            flags = ["--disk", cluster.disks[number], "--listen", f"127.0.0.1:{cluster.ports[number]}"]
            intruder = cluster.launch_worker("--store", copy, *flags)
            comes_true(lambda it=intruder: it.poll() is not None, 1, 0.02)
            end(intruder)
        if not worker or worker.poll() is not None:
            worker = cluster.launch_worker("--store", copy, "--allow-programs", memory="1GiB")
        words = *random_command(cluster, copy), "--store", copy
        done = cluster.kahn(*words, input=b"a test!\n", check=False, timeout=1, may_time_out=True)
        if os.environ.get("KEEP"):
            print(*words, done.returncode, done.said[-150:])
    end(worker)


def try_out(has_etcd):
    with Cluster(3, ["--disk-size", "64MiB", "--allow-programs", "--memory", "1GiB"], start=False) as cluster:
        cluster.env["PYTHONPATH"] += os.pathsep + os.path.join(os.environ["KAHN_SOURCE"], "python/src")
        (cluster.dir / "outside").mkdir()
        (cluster.dir / "sink.py").write_text(SINK)
        etcd = has_etcd and Etcd(cluster).start()
        cluster.kahn("init", *(["--etcd", etcd.url] if etcd else []))
        cluster.start(0, 1, 2)
        cluster.await_workers(3)
        cluster.antennas(cluster.map({0: [0, 1, 2]}))
        cluster.submit("night", [0], int(time.time()) + 2)
        for job in JOBS[:2]:
            cluster.kahn("submit", network_of(cluster, job))
            cluster.kahn("feed", job, "sky", "--keep-open", input=LINE)
            assert comes_true(lambda job=job: cluster.status(job)["sinks"]["kept"]["saved_bytes"], 60)
        assert comes_true(lambda: cluster.saved_seconds("night"), 60)
        cluster.kill(0, 1, 2)
        for job in JOBS[2:]:
            cluster.kahn("submit", network_of(cluster, job))

        before = contents(cluster, etcd)
        for way in ["-a"] if etcd else ["-al", "-r"]:
            copy = cluster.dir / f"copy{way}"
            cluster.execute("cp", way, cluster.store, copy)
            if etcd:
                etcd.save()
                for words in ["init"], ["init", "--restored"], ["init", "--new-key"], ["cancel", "file"]:
                    cluster.kahn(*words, "--store", copy, check=False)
                cluster.kahn(
                    "init", "--store", copy, "--etcd", Etcd(cluster, "other").restore().url, "--restored"
                )
            abuse(cluster, copy)
            after = contents(cluster, etcd)
            if changed := sorted(name for name in before | after if before.get(name) != after.get(name)):
                return f"a copy by `cp {way}` has changed {changed[:5]}"

        cluster.start(0, 1, 2)
        for job in JOBS:
            cluster.kahn("feed", job, "sky", input=LINE * 2)
            cluster.kahn("wait", job, timeout=120)
            path = cluster.dir / "outside" / job
            if job.endswith("file"):
                written = path.read_bytes()
            else:
                written = b"".join(row for (row,) in sqlite3.connect(path).execute("select value from rows"))
            if written != LINE * 2:
                return f"the original's job `{job}` has written {written}"


verdict(try_out(False) or try_out(True), "the original is as it was")
