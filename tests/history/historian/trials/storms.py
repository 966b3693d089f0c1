"""A live night on six workers, with etcd and MinIO, through faults in a random order. KAHN_SEED chooses another."""

import os
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from random import Random

from ..cluster import Cluster, Layout, Server, await_true
from ..evidence import Evidence, Findings
from ..hosts import CLIENT, Hosts
from ..workload import Job
from .capture import FRAMES_A_SECOND
from .crowd import paused
from .listeners import LISTENERS, Array, night_job
from .site import Site, comes_true

SECONDS = 120


class Storm:
    def __init__(self, array: Array, dice: Random) -> None:
        self.array, self.dice = array, dice
        self.may_be_lost: set[int] = set()

    def await_all(self) -> None:
        await_true(lambda: self.array.site.status().get("disks", {}).get("down") == 0, "the workers")

    def kill_two(self) -> None:
        victims = self.dice.sample(self.array.workers[:LISTENERS], 2)
        for victim in victims:
            victim.kill()
        time.sleep(self.dice.uniform(1, 6))
        for victim in victims:
            victim.start()

    def pause_two(self) -> None:
        with paused(self.dice.sample(self.array.workers[:LISTENERS], 2)):
            time.sleep(self.dice.uniform(4, 8))

    def cut_off_rack(self) -> None:
        """Three workers, of which one or two listen, lose the other three and the antennas, but not the store."""
        machines, count = self.array.machines, self.dice.choice([1, 2])
        far = self.dice.sample(machines[:LISTENERS], count) + self.dice.sample(
            machines[LISTENERS:], 3 - count
        )
        self.array.hosts.cut(far, [*(host for host in machines if host not in far), CLIENT])
        time.sleep(self.dice.uniform(8, 14))
        self.array.hosts.heal()

    def black_out(self, shuffles: bool) -> None:
        """All lose power. One listener's disk comes back empty and another's old, both long before the good one."""
        workers = self.array.workers
        empty, old, good = (folder_of(it) for it in self.dice.sample(workers[:LISTENERS], LISTENERS))
        copy = self.array.site.folder / "old-disk"
        with paused([worker for worker in workers if folder_of(worker) == old]):
            shutil.copytree(old, copy)
        time.sleep(3)
        released = self.array.released()
        self.array.cut_power(workers, wiped=[])
        shutil.rmtree(empty)
        shutil.rmtree(old)
        shutil.move(copy, old)
        if shuffles:
            for worker, folder in zip(
                workers, self.dice.sample([*map(folder_of, workers)], len(workers)), strict=True
            ):
                worker.line[worker.line.index("--disk") + 1] = str(folder)
        for worker in sorted(workers, key=lambda it: folder_of(it) == good):
            time.sleep(12 if folder_of(worker) == good else 0)
            worker.start()
        self.await_all()
        self.may_be_lost.update(range(released, int((time.time() - self.array.start + 1) * FRAMES_A_SECOND)))


def folder_of(worker: Server) -> Path:
    return Path(worker.line[worker.line.index("--disk") + 1])


def released_samples_survive_random_faults(kahn: str, hosts: Hosts, folder: Path) -> Findings:
    """Every frame is saved but those between the released position and the return from a power cut."""
    cluster = Cluster(kahn, folder, Layout(workers=0, minio=1, disks=False, clocks=False), hosts)
    array = Array(Site(kahn, hosts, folder, Job("", 0, 0), cluster.store), range(1, 7), SECONDS)
    storm = Storm(array, Random(int(os.environ.get("KAHN_SEED", "1"))))
    # It keeps the whole night, and reads it only afterwards.
    later = replace(array.site, job=night_job("later", array.start, SECONDS))
    faults: list[Callable[[], None]] = [storm.kill_two, storm.pause_two, storm.cut_off_rack]
    storm.dice.shuffle(faults)
    # Two more disks may be lost only once the history has been copied, so the night has one such loss.
    faults.insert(storm.dice.randrange(4), lambda: storm.black_out(shuffles=storm.dice.random() < 0.7))
    with ThreadPoolExecutor() as pool:
        sending = pool.submit(array.send, lossy=range(1, 3))
        # These may be slow, and the antennas must not wait for them: a frame that is sent too late is a gap.
        later.submit()
        later.ask("cancel")
        array.await_second(6)
        for fault in [*faults, storm.cut_off_rack]:
            fault()
            storm.await_all()
            due = min(time.time() - array.start + 2, SECONDS) * FRAMES_A_SECOND
            goes_on = comes_true(lambda: array.released() >= due)  # noqa: B023
            yield Evidence(goes_on, f"nothing is released after {fault.__name__}: {array.site.status()}")
        sending.result()
    yield from array.judge(storm.may_be_lost)
    later.submit()
    yield later.reaches("finished")
    yield Evidence(array.saved(later) == array.saved(array.site), "a later job read other samples")
