"""Antennas that send straight to workers, whose disks then hold the only copies. The sender is the check's own."""

import json
import shutil
import socket
import subprocess
import time
from collections.abc import Container
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from random import Random

from .. import memory
from ..cluster import WORKER_MEMORY, WORKER_PORT, Server, await_true
from ..disk import Disk
from ..evidence import Evidence, Findings, at_most
from ..hosts import CLIENT, Hosts
from ..limits import RESUME_SECONDS
from ..workload import Job
from .backups import Etcd, init
from .capture import FRAME_BYTES, FRAME_SAMPLES, FRAMES_A_SECOND, packet
from .crowd import paused
from .site import Site, comes_true

STATIONS, LISTENERS = 2, 3
SAMPLE_RATE = FRAME_SAMPLES * FRAMES_A_SECOND
SECOND_BYTES = FRAME_BYTES * FRAMES_A_SECOND
SILENCE = bytes(FRAME_BYTES)


def night_job(name: str, start: int, seconds: int) -> Job:
    job = Job(name, seconds, rate=0, lockstep=True)
    for station in range(STATIONS):
        antenna = {"station": station, "sample_rate": SAMPLE_RATE, "start": start}
        antenna["samples"] = seconds * SAMPLE_RATE
        job.add(f"antenna_{station}", "live", station, size=10 * FRAME_BYTES, antenna=antenna)
        job.add(f"out_{station}", "sink", station + 1)
        job.connect(f"antenna_{station}->out_{station}")
    return job


class Array:
    """Workers with disks, set up as docs/nights.md says. The first three listen to every antenna."""

    def __init__(self, site: Site, numbers: range, seconds: int) -> None:
        self.hosts, self.seconds, self.dice = site.hosts, seconds, Random(numbers.start)
        self.machines = [site.hosts.add(number) for number in numbers]
        self.disks = {host: Disk(site.folder / host) for host in self.machines}
        self.workers = [self.worker(site, host) for host in self.machines]
        listeners = json.dumps([f"{host}:{WORKER_PORT}" for host in self.machines[:LISTENERS]])
        antennas = [
            f'{{ position = [{9 * station}, 0, 0], input = {{ kind = "live", sender = "{CLIENT}", '
            f"listeners = {listeners} }} }}"
            for station in range(STATIONS)
        ]
        path = site.folder / "array.toml"
        path.write_text(
            f"latitude = 0\nlongitude = 0\nsample_rate = {SAMPLE_RATE}\ncentre_frequency = 150e6\n"
            f"beams = [{{ ra = 0, dec = 0 }}]\nantennas = [{', '.join(antennas)}]\n"
        )

        def all_are_up() -> bool:
            answer = subprocess.run(site.line("workers", "--json"), capture_output=True, check=False)
            return len(json.loads(answer.stdout or "{}").get("workers", [])) == len(self.workers)

        await_true(all_are_up, "the workers")
        line = site.line("map", "--array", str(path), "--lateness", "1")
        subprocess.run(line, check=True, stdout=subprocess.DEVNULL)
        self.start = int(time.time()) + 4
        self.site = replace(site, job=night_job("night", self.start, seconds))
        self.site.submit(LISTENERS)
        self.sent: list[list[bytes]] = [[] for _ in range(STATIONS)]

    def worker(self, site: Site, host: str) -> Server:
        flags = f"--listen {host}:{WORKER_PORT} --threads 1 --memory {WORKER_MEMORY} --disk-size 256MiB"
        return site.serve(host, "worker", *flags.split(), "--disk", str(site.folder / host / "kahn"))

    def send(self, lossy: range = range(0)) -> None:
        """In the `lossy` seconds a frame may reach any of the listeners, or none."""
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            # A packet to a dead machine must not hold up the others.
            sender.setblocking(False)
            for index in range(self.seconds * FRAMES_A_SECOND):
                self.await_second(index / FRAMES_A_SECOND)
                for station, sent in enumerate(self.sent):
                    loss = 0.4 if index // FRAMES_A_SECOND in lossy else 0
                    hosts = [host for host in self.machines[:LISTENERS] if self.dice.random() >= loss]
                    samples = self.dice.randbytes(FRAME_BYTES)
                    sent.append(samples if hosts else SILENCE)
                    for host in hosts:
                        with suppress(OSError):
                            sender.sendto(packet(station, self.start, index, samples), (host, WORKER_PORT))

    def await_second(self, second: float) -> None:
        time.sleep(max(0, self.start + second - time.time()))

    def cut_power(self, victims: list[Server], wiped: list[Server]) -> None:
        for victim in victims:
            victim.process.kill()
        for victim in victims:
            victim.kill()
            self.disks[victim.host].cut_power()
        for victim in victims:
            (Disk.format if victim in wiped else Disk.mount)(self.disks[victim.host])

    def saved(self, site: Site) -> list[bytes]:
        return [site.ask("cat", f"out_{station}").stdout for station in range(STATIONS)]

    def released(self) -> int:
        """How many frames of every antenna `status` shows as durable."""
        sources = self.site.status().get("live_sources", {}).values()
        return min((int(source["durable"] or 0) for source in sources), default=0) // FRAME_BYTES

    def judge(self, may_be_lost: Container[int]) -> Findings:
        """Every frame is what was sent, or a gap if it is one of those that nobody could keep."""
        yield self.site.reaches("finished")
        events = [event for event in self.site.events() if event["event"] == "gap"]
        lost = [event for event in self.site.events() if event["event"] == "lost"]
        yield Evidence(not lost, f"nothing was given up, yet {self.site.folder} has {lost}")
        for station, saved in enumerate(self.saved(self.site)):
            frames = [saved[at : at + FRAME_BYTES] for at in range(0, len(saved), FRAME_BYTES)]
            what = f"station {station} in {self.site.folder}"
            yield Evidence(len(saved) == self.seconds * SECOND_BYTES, f"{what} has {len(saved)} bytes")
            wrong = [
                (index, "a gap" if frame == SILENCE else "other bytes")
                for index, (frame, sent) in enumerate(zip(frames, self.sent[station], strict=False))
                if frame != sent and not (frame == SILENCE and index in may_be_lost)
            ]
            yield Evidence(not wrong, f"{what} has {len(wrong)} wrong frames: {wrong[:3]} to {wrong[-3:]}")
            ranges = [
                pair for event in events for pair in (event.get("ranges") or {}).get(f"antenna_{station}", [])
            ]
            untold = [
                index
                for index, frame in enumerate(frames)
                if (frame == SILENCE) != any(start <= index * FRAME_BYTES < end for start, end in ranges)
            ]
            yield Evidence(
                not untold, f"the gap events of {what} are wrong for {untold[:3]} to {untold[-3:]}"
            )


def listeners_lose_no_sky(kahn: str, hosts: Hosts, folder: Path) -> Findings:
    """One night meets each fault in turn. At least one listener hears every frame that is sent."""
    array = Array(Site(kahn, hosts, folder, Job("", 0, 0)), range(1, 6), seconds=48)
    owner, second, third, *_ = array.workers

    def catches_up(after: str, by: int) -> Evidence:
        start = time.time()
        due = min(start - array.start, array.seconds) * SECOND_BYTES
        comes_true(lambda: min(sink["saved_bytes"] for sink in array.site.status()["sinks"].values()) >= due)
        took = time.time() - start
        array.await_second(by)
        return at_most(took, RESUME_SECONDS, f"seconds until it had saved the sky of {after}")

    with ThreadPoolExecutor() as pool:
        sending = pool.submit(array.send, lossy=range(1, 3))
        array.await_second(7)
        array.cut_power([owner], wiped=[])
        yield catches_up("the owner's death", 12)
        owner.start()
        array.await_second(15)
        with paused([second]):
            yield catches_up("a pause", 21)
        array.await_second(24)
        hosts.cut([owner.host], [*array.machines[1:], CLIENT])
        yield catches_up("a cut", 30)
        hosts.heal()
        array.await_second(35)
        array.cut_power([owner, third], wiped=[owner, third])
        yield catches_up("the loss of two machines", 41)
        owner.start()
        third.start()
        sending.result()
    yield from array.judge(may_be_lost=range(0))
    peaks = [memory.peak_of(worker.process) for worker in array.workers]
    yield Evidence(
        all(0 < peak <= WORKER_MEMORY for peak in peaks), f"a worker exited, or passed its cap: {peaks}"
    )


def lose_all_but(array: Array, survivor: int) -> list[Evidence]:
    with ThreadPoolExecutor() as pool:
        sending = pool.submit(array.send)
        comes_true(lambda: min(map(len, array.saved(array.site))) >= 3 * SECOND_BYTES)
        before = array.saved(array.site)
        released = max(array.released(), min(map(len, before)) // FRAME_BYTES)
        array.cut_power(array.workers, wiped=array.workers[:survivor] + array.workers[survivor + 1 :])
        for worker in array.workers:
            worker.start()
        back_at = time.time() - array.start
        sending.result()
    # Workers take a moment to listen again.
    evidence = list(array.judge(may_be_lost=range(released, (int(back_at) + 4) * FRAMES_A_SECOND)))
    after = array.saved(array.site)
    evidence.append(Evidence(all(map(bytes.startswith, after, before)), "saved samples changed"))
    # Only the disks can give a later job the same.
    again = replace(array.site, job=night_job("again", array.start, array.seconds))
    again.submit()
    evidence.append(again.reaches("finished"))
    return [
        *evidence,
        Evidence(array.saved(again) == after, f"a later job in {again.folder} read other samples"),
    ]


def released_samples_survive_any_two(kahn: str, hosts: Hosts, folder: Path) -> Findings:
    """Every machine loses power in the night, and two of the three come back with empty disks."""
    with ThreadPoolExecutor(LISTENERS) as pool:
        runs = []
        for survivor in range(LISTENERS):
            site = Site(kahn, hosts, folder / f"keeping-{survivor}", Job("", 0, 0))
            array = Array(site, range(10 * survivor + 1, 10 * survivor + 4), seconds=16)
            runs.append(pool.submit(lose_all_but, array, survivor))
        for run in runs:
            yield from run.result()


def disks_outlast_an_old_log(kahn: str, hosts: Hosts, folder: Path) -> Findings:
    """A log that has never heard of the night, and then disks from before it ended, take nothing from the others."""
    site, etcd = Site(kahn, hosts, folder / "site", Job("", 0, 0)), Etcd(hosts, folder)
    yield init(site, "--etcd", etcd.url)
    etcd.control("snapshot", "save", str(folder / "old"))
    array = Array(site, range(1, 4), seconds=8)
    with ThreadPoolExecutor() as pool:
        sending = pool.submit(array.send)
        array.await_second(3)
        with paused(array.workers[:2]):
            for host in array.machines[:2]:
                shutil.copytree(site.folder / host / "kahn", folder / f"old-{host}")
        sending.result()
    yield from array.judge(may_be_lost=range(0))
    right = array.saved(array.site)
    # Any later record would make this snapshot an old log too.
    with paused(array.workers):
        etcd.control("snapshot", "save", str(folder / "new"))
        etcd.server.kill()

    etcd.restore(folder / "old")
    for when in "running", "started":
        noticed = comes_true(lambda: all(worker.process.poll() for worker in array.workers))
        yield Evidence(noticed, f"workers that were {when} did not notice the old log")
        if when == "started":
            etcd.restore(folder / "new")
            for host in array.machines[:2]:
                shutil.rmtree(site.folder / host / "kahn")
                shutil.copytree(folder / f"old-{host}", site.folder / host / "kahn")
        for worker in array.workers:
            worker.start()
    again = replace(site, job=night_job("again", array.start, array.seconds))
    again.submit()
    yield again.reaches("finished")
    yield Evidence(array.saved(again) == right, "a later job read other samples")
