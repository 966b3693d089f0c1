"""Backing a store up, restoring it and moving it, as docs/backups.md says."""

import shutil
import subprocess
import time
from dataclasses import replace
from pathlib import Path
from random import Random

from ..cluster import Server, await_success
from ..evidence import Evidence, Findings
from ..hosts import Hosts
from ..workload import Job
from .site import Site, comes_true, copying_job


class Etcd:
    def __init__(self, hosts: Hosts, folder: Path) -> None:
        host, self.data = hosts.add(101), folder / "etcd"
        self.url, peer = f"http://{host}:2379", f"http://{host}:2380"
        self.member = ["--name=e", f"--data-dir={self.data}", f"--initial-cluster=e={peer}"]
        self.member.append(f"--initial-advertise-peer-urls={peer}")
        listen = [f"--listen-peer-urls={peer}", f"--listen-client-urls={self.url}"]
        self.server = Server(
            hosts, host, ["etcd", *self.member, *listen, f"--advertise-client-urls={self.url}"]
        )
        self.control("get", "x")

    def control(self, *words: str) -> None:
        await_success("etcdctl", "--endpoints", self.url, *words)

    def restore(self, snapshot: Path) -> None:
        self.server.kill()
        shutil.rmtree(self.data)
        self.control("snapshot", "restore", str(snapshot), *self.member)
        self.server.start()
        self.control("get", "x")


def init(site: Site, *flags: str) -> Evidence:
    done = subprocess.run(site.line("init", "--trusted-network", *flags), capture_output=True, check=False)
    return Evidence(done.returncode == 0, f"init {flags} of {site.store} failed: {done.stderr!r}")


def refuses(site: Site, advice: str) -> Evidence:
    answers = [site.ask(command) for command in ("status", "cancel", "rm")]
    right = all(answer.returncode and advice.encode() in answer.stderr for answer in answers)
    return Evidence(right, f"{site.store} does not ask for {advice}: {answers}")


def copy(site: Site, folder: Path) -> Site:
    shutil.copytree(site.folder, folder)
    return site.at(folder)


def backups_and_moves_lose_nothing_unnoticed(kahn: str, hosts: Hosts, folder: Path) -> Findings:
    """A live job and one that can replay go through a move, a restore of the log alone, and a restore of everything."""
    job = copying_job(8)
    job.fed = Random(1).randbytes(40_000)
    paced = Job("paced", seconds=20, rate=1000)
    paced.add_paced("source", "count", 0)
    paced.add("out", "sink", 0)
    paced.connect("source->out")
    original, etcd, host = Site(kahn, hosts, folder / "original", job), Etcd(hosts, folder), hosts.add(1)

    def save(site: Site, length: int) -> Evidence:
        site.ask("feed", "antenna", "--keep-open", stdin=job.fed[:length])
        saved = comes_true(lambda: site.ask("cat", "out").stdout == job.fed[:length])
        return Evidence(saved, f"{site.store} did not save {length} bytes: {site.status()}")

    def ends(*programs: subprocess.Popen[bytes]) -> Evidence:
        failed = comes_true(lambda: all(program.poll() for program in programs))
        return Evidence(failed, f"these did not notice: {programs}")

    yield init(original, "--etcd", etcd.url)
    original.submit()
    replace(original, job=paced).submit()
    left_behind = original.worker(host)
    yield save(original, 8000)

    left_behind.kill()
    site = copy(original, folder / "moved")
    yield refuses(site, "--moved")
    yield init(site, "--moved")
    yield refuses(original, "is a copy")
    worker = site.worker(host)
    yield save(site, 12_000)

    # No checkpoint has followed this snapshot, so the live job must go on from it.
    worker.kill()
    etcd.control("snapshot", "save", str(folder / "early"))
    site.ask("feed", "antenna", "--keep-open", stdin=job.fed[:14_000])
    etcd.restore(folder / "early")
    yield init(site, "--restored")
    worker = site.worker(host)
    yield save(site, 16_000)

    worker.kill()
    etcd.control("snapshot", "save", str(folder / "snapshot"))
    backup = copy(site, folder / "backup")
    workers = [site.worker(host).process for _ in range(3)]
    followed = folder / "followed"
    with followed.open("wb") as output:
        follower = subprocess.Popen(site.line("cat", job.name, "out", "--follow"), stdout=output)
    yield save(site, 24_000)
    comes_true(lambda: followed.stat().st_size == 24_000)
    # Until etcd is gone, a leader rightly deletes what dead runs never committed.
    etcd.server.kill()
    time.sleep(1)
    # A put under way has a name with "#", which it is about to lose.
    output_files = [path for path in site.store.rglob("output/*/*") if "#" not in path.name]

    etcd.restore(folder / "snapshot")
    yield ends(follower, *workers)
    yield Evidence(followed.read_bytes() == job.fed[:24_000], "the follower got wrong bytes")
    yield refuses(site, "--restored")
    yield init(site, "--restored")
    worker = site.worker(host)
    yield save(site, 32_000)
    yield replace(site, job=paced).finishes_right()
    site.ask("feed", "antenna", stdin=job.fed)
    yield site.finishes_right()
    deleted = [str(path) for path in output_files if not path.exists()]
    yield Evidence(not deleted, f"output that the log forgot was deleted: {deleted}")

    worker.kill()
    etcd.restore(folder / "snapshot")
    yield init(backup, "--restored", "--take-over")
    backup.worker(host)
    backup.ask("feed", "antenna", stdin=job.fed)
    yield backup.finishes_right()
    yield replace(backup, job=paced).finishes_right()
