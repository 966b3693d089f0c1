"""Jobs that make a restart hard: they need every worker, have nothing to save, or have lost their checkpoint."""

import subprocess
import time
from dataclasses import replace
from pathlib import Path
from random import Random

from .. import workload
from ..cluster import Server
from ..evidence import Evidence, Findings, at_most
from ..hosts import Hosts
from ..limits import REPLACE_SECONDS, RESUME_SECONDS, UNTOUCHED_SECONDS
from ..workload import KIB, Job
from .crowd import killed, paused
from .damage import flip_a_bit
from .site import Site, comes_true, copying_job

CUT_SECONDS, SMALL_JOBS = 8, 5
# Longer than any trial, so that only a stop ends a job.
SOURCE_SECONDS = 900


def saves_again(sites: list[Site], limit: float, when: str) -> Findings:
    start, before = time.time(), [site.saved_bytes() for site in sites]
    comes_true(lambda: all(site.saved_bytes() > saved for site, saved in zip(sites, before, strict=True)))
    yield at_most(time.time() - start, limit, f"seconds until the jobs saved again after {when}")


def start_leader(site: Site) -> Server:
    worker = site.worker(site.hosts.add(1))
    comes_true(lambda: subprocess.run(site.line("workers"), capture_output=True, check=False).returncode == 0)
    return worker


def stops_right(site: Site) -> Findings:
    site.ask("stop")
    for source, at in (site.status()["stop"]["positions"] or {}).items():
        site.job.processes[source]["tokens"] = at["tokens"]
    yield site.finishes_right()


def tight_job() -> Job:
    """Each group has tokens so large that a worker cannot hold two groups."""
    job = Job("tight", SOURCE_SECONDS, rate=20, workers=3)
    job.add_paced("clock", "count", 0)
    before = "clock"
    for group in range(job.workers):
        job.add(f"large{group}", "count", group, tokens=2, rate=1 / SOURCE_SECONDS, size=28 * KIB * KIB)
        job.add(f"digest{group}", "zip", group)
        job.add(f"aside{group}", "sink", group)
        job.add(f"change{group}", "add", group, amount=group)
        job.connect(
            f"large{group}->digest{group}", f"digest{group}->aside{group}", f"{before}->change{group}"
        )
        before = f"change{group}"
    job.add("out", "sink", 0)
    job.connect(f"{before}->out")
    return job


def a_job_that_needs_every_worker_resumes(kahn: str, hosts: Hosts, folder: Path) -> Findings:
    """Small jobs beside it lose the same worker, which must not count against that worker five times."""
    tight, small = Site(kahn, hosts, folder, tight_job()), []
    tight.submit(3)
    workers = [tight.worker(hosts.add(number), "128MiB") for number in (1, 2, 3)]
    yield Evidence(comes_true(tight.saved_bytes), f"the job saved nothing: {tight.status()}")
    for index in range(SMALL_JOBS):
        job = Job(f"small{index}", SOURCE_SECONDS, rate=20, workers=3)
        job.add_paced("clock", "count", 0)
        job.add("change", "add", 1, amount=index)
        job.add("out", "sink", 2)
        job.connect("clock->change", "change->out")
        small.append(replace(tight, job=job))
        small[-1].submit(3)
    yield from saves_again([tight, *small], RESUME_SECONDS, "the start")

    def waits(when: str) -> Findings:
        time.sleep(CUT_SECONDS)
        status = tight.status()
        yield Evidence(status["state"] == "paused" and bool(status["cause"]), f"in {when}, it shows {status}")

    hosts.cut([workers[1].host], [workers[0].host, workers[2].host])
    yield from waits("a cut")
    hosts.heal()
    yield from saves_again([tight, *small], RESUME_SECONDS, "a cut")
    for fault, victim in (paused, workers[2]), (killed, workers[0]):
        with fault([victim]):
            yield from waits(f"a worker is {fault.__name__}")
            yield from saves_again(small, UNTOUCHED_SECONDS, f"a worker was {fault.__name__}")
        yield from saves_again([tight, *small], RESUME_SECONDS, f"a {fault.__name__} worker came back")
    for site in tight, *small:
        yield from stops_right(site)


def a_quiet_job_outlasts_its_workers(kahn: str, hosts: Hosts, folder: Path) -> Findings:
    """It waits for input while its workers are restarted one by one, which is no fault of its own."""
    site = Site(kahn, hosts, folder, copying_job(8))
    site.job.fed = Random(9).randbytes(800)
    site.submit(2)
    workers = [site.worker(hosts.add(number)) for number in (1, 2, 3)]
    site.ask("feed", "antenna", "--keep-open", stdin=site.job.fed[:400])
    yield Evidence(comes_true(site.saved_bytes), "the job saved nothing")
    kills = 0

    def has_recovered() -> bool:
        return sum(event["event"] == "recovery" for event in site.events()) >= kills

    for kills in range(1, 8):
        used = site.status()["workers"][-1].split(":")[0]
        with killed([worker for worker in workers if worker.host == used]):
            recovered = comes_true(has_recovered, REPLACE_SECONDS)
        yield Evidence(recovered, f"after kill {kills}, it shows {site.status()}")
        time.sleep(2)
    site.ask("feed", "antenna", stdin=site.job.fed)
    yield site.finishes_right()


def a_job_outlasts_a_wave_of_deaths(kahn: str, hosts: Hosts, folder: Path) -> Findings:
    """All its workers but the leader are killed, so closely that each run loses one before it has saved."""
    job = Job("chain", SOURCE_SECONDS, rate=2, workers=8)
    job.add_paced("change0", "count", 0)
    for group in range(1, job.workers):
        job.add(f"change{group}", "add", group, amount=group)
        job.connect(f"change{group - 1}->change{group}")
    job.add("out", "sink", 0)
    job.connect(f"change{job.workers - 1}->out")
    site = Site(kahn, hosts, folder, job)
    site.submit(job.workers)
    start_leader(site)
    others = [site.worker(hosts.add(number)) for number in range(2, job.workers + 1)]
    for gap in 0.01, 0.02, 0.04, 0.08:
        spread = comes_true(lambda: len(site.status()["workers"]) == job.workers)
        yield Evidence(spread, f"the job is not on every worker: {site.status()}")
        yield from saves_again([site], RESUME_SECONDS, "the workers started")
        for worker in others:
            worker.process.kill()
            time.sleep(gap)
        yield from saves_again([site], REPLACE_SECONDS, f"kills {gap} s apart")
        if (status := site.status())["state"] == "failed":
            yield Evidence(False, f"the job failed: {status['cause']}")
            return
        for worker in others:
            worker.kill()
            worker.start()
    yield from stops_right(site)


def damaged_checkpoints_cost_only_time(kahn: str, hosts: Hosts, folder: Path) -> Findings:
    """First the leader dies, and the next must find the floors. Then all are lost, and the job must replay."""
    job = Job("skewed", SOURCE_SECONDS, rate=200, workers=3)
    workload.skewed(job, Random(10))
    site = Site(kahn, hosts, folder, job)
    site.submit(3)
    workers = [start_leader(site), *(site.worker(hosts.add(number)) for number in (2, 3))]

    def checkpoints() -> list[Path]:
        return [path for path in site.store.rglob("checkpoints/*") if path.is_file()]

    for count, limit in (1, REPLACE_SECONDS), (len(workers), RESUME_SECONDS):
        yield from saves_again([site], RESUME_SECONDS, "the workers started")
        time.sleep(3)
        yield Evidence(comes_true(checkpoints), "there is no checkpoint to damage")
        victims = workers[:count]
        with paused(workers):
            for path in checkpoints():
                if path.stat().st_size:
                    flip_a_bit(path)
            saved = site.ask("cat", "out").stdout
            for victim in victims:
                victim.kill()
        for victim in victims:
            victim.start()
        time.sleep(0.5)
        yield from saves_again([site], limit, f"{count} workers were lost")
        yield Evidence(site.ask("cat", "out").stdout.startswith(saved), "saved output changed")
        replays = [event for event in site.events() if "from its beginning" in str(event)]
        yield Evidence(bool(replays) == (count > 1), f"after {count} were lost, its replays were {replays}")
    yield from stops_right(site)
