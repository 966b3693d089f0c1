"""A job on 64 workers, which loses one, its leader, a third and all."""

import json
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from random import Random

from ..cluster import Server
from ..evidence import Evidence, Findings, at_most
from ..hosts import Hosts
from ..limits import REPLACE_SECONDS, RESUME_SECONDS
from ..workload import Job
from .site import Site, comes_true

WORKERS, SPARES = 64, 2


def wide_job(dice: Random) -> Job:
    """Every worker holds state and a backlog: one wrong token changes all the output after it."""
    job = Job("wide", seconds=70, rate=50, workers=WORKERS)
    job.add_paced("source", "random", 0, seed=dice.getrandbits(32))
    before = "source"
    for group in range(WORKERS):
        job.add(f"join{group}", "zip", group)
        job.add(f"again{group}", "fork", group)
        job.connect(f"{before}->join{group}.0", f"join{group}->again{group}")
        job.connect(f"again{group}.1->join{group}.1", initial=list(range(1 + group)))
        before = f"again{group}.0"
    job.add("out", "sink", 0)
    job.connect(f"{before}->out")
    return job


@contextmanager
def killed(victims: list[Server]) -> Iterator[None]:
    for victim in victims:
        victim.process.kill()
    yield
    for victim in victims:
        victim.kill()
        victim.start()


@contextmanager
def paused(victims: list[Server]) -> Iterator[None]:
    for victim in victims:
        victim.process.send_signal(signal.SIGSTOP)
    yield
    for victim in victims:
        victim.process.send_signal(signal.SIGCONT)


def wide_job_survives_faults(kahn: str, hosts: Hosts, folder: Path) -> Findings:
    dice = Random(8)
    site = Site(kahn, hosts, folder, wide_job(dice))
    site.submit(WORKERS)
    workers = {host: site.worker(host, "64MiB") for host in map(hosts.add, range(1, 1 + WORKERS + SPARES))}

    def leader() -> list[Server]:
        answer = subprocess.run(site.line("workers", "--json"), capture_output=True, check=False).stdout
        return [
            workers[each["address"].split(":")[0]]
            for each in json.loads(answer or "{}").get("workers", [])
            if each["is_leader"]
        ]

    def holders(count: int = 1) -> list[Server]:
        return [workers[address.split(":")[0]] for address in dice.sample(site.status()["workers"], count)]

    def recoveries() -> int:
        return sum(event["event"] == "recovery" for event in site.events())

    def goes_on(limit: float, what: str, recovered: int, idle_leader: Server | None = None) -> Findings:
        start = time.time()
        if idle_leader:
            yield Evidence(comes_true(lambda: set(leader()) - {idle_leader}), f"nobody led after {what}")
        else:
            yield Evidence(
                comes_true(lambda: recoveries() > recovered), f"no recovery was logged after {what}"
            )
        saved = site.saved_bytes()
        comes_true(lambda: site.saved_bytes() > saved)
        yield at_most(time.time() - start, limit, f"seconds until it saved again after {what}")
        if idle_leader:
            yield Evidence(
                recoveries() == recovered, f"it was rolled back after {what}, which ran none of it"
            )

    yield Evidence(comes_true(site.saved_bytes), "the job saved nothing")
    for fault, choose in (killed, holders), (killed, leader), (paused, holders), (paused, leader):
        time.sleep(2)
        recovered, (victim,) = recoveries(), choose()
        is_idle = all(address.split(":")[0] != victim.host for address in site.status()["workers"])
        with fault([victim]):
            what = f"its {choose.__name__} was {fault.__name__}"
            yield from goes_on(REPLACE_SECONDS, what, recovered, victim if is_idle else None)
    for count in WORKERS // 3, WORKERS:
        time.sleep(2)
        recovered = recoveries()
        with killed(holders(min(count, len(site.status()["workers"])))):
            time.sleep(1)
        yield from goes_on(RESUME_SECONDS, f"{count} workers restarted", recovered)
    yield site.finishes_right()
