"""Workers that leave on purpose, and jobs that are stopped, while other workers are killed."""

import itertools
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from .. import workload
from ..cluster import WORKER_PORT, Server
from ..evidence import Evidence, Findings, at_most
from ..hosts import Hosts
from ..limits import REPLACE_SECONDS, RESUME_SECONDS, TERMINATE_SECONDS
from ..record import Entry
from ..workload import Job
from .site import PATIENCE_SECONDS, Feeder, Site, comes_true

WORKERS, RATE, PIECE_BYTES = 4, 200, 10_007
# Longer than any trial, so that only a stop ends a job.
SOURCE_SECONDS = 900
SHAPES = workload.lagged, workload.skewed, workload.balanced, workload.queued, workload.recorded


class Crew:
    """Workers on one store, and a job of each shape."""

    def __init__(self, kahn: str, hosts: Hosts, folder: Path, dice: Random) -> None:
        self.dice, self.sites = dice, []
        for shape in SHAPES:
            job = Job(shape.__name__, SOURCE_SECONDS, RATE, workers=3, lockstep=shape is workload.skewed)
            shape(job, dice)
            self.sites.append(site := Site(kahn, hosts, folder, job))
            site.submit(job.workers)
        self.feeder = Feeder(site)
        flags = ["--threads", "2", "--memory", "256MiB"]
        self.workers = [
            site.serve(host, "worker", "--listen", f"{host}:{WORKER_PORT}", *flags)
            for host in map(hosts.add, range(1, WORKERS + 1))
        ]

    def ask(self, *words: str) -> subprocess.CompletedProcess[bytes]:
        line = self.sites[0].line(*words)
        return subprocess.run(line, capture_output=True, check=False, timeout=PATIENCE_SECONDS)

    def members(self) -> list[Entry]:
        return list(json.loads(self.ask("workers", "--json").stdout or "{}").get("workers", []))

    def choose(self, leads: bool) -> Server:
        """The leader, or else a worker of the first job, which has a group on each of its workers."""
        members = self.members()
        used = set(self.sites[0].status()["workers"])
        fitting = [each["address"] for each in members if each["is_leader"] == leads]
        address = self.dice.choice(sorted(used.intersection(fitting) or fitting))
        return next(worker for worker in self.workers if address.startswith(f"{worker.host}:"))

    def count(self, kind: str) -> int:
        return sum(event["event"] == kind for site in self.sites for event in site.events())

    def feed(self) -> None:
        self.feeder.send(self.feeder.sent + PIECE_BYTES)

    def goes_on(self, when: str) -> Evidence:
        """Starts the workers that have gone, and waits for every job to save more."""
        for worker in self.workers:
            if worker.process.poll() is not None:
                worker.start()
        before = {site.job.name: site.saved_bytes() for site in self.sites}

        def all_are_well() -> bool:
            self.feed()
            saving = all(site.saved_bytes() > before[site.job.name] for site in self.sites)
            return saving and len(self.members()) == WORKERS

        return Evidence(comes_true(all_are_well, RESUME_SECONDS), f"{when}, the jobs did not go on")

    def stop(self, site: Site, delay: float) -> list[Evidence]:
        time.sleep(delay)
        job, saved, acknowledged = site.job, site.ask("cat", "out").stdout, self.feeder.durable
        answer = site.ask("stop")
        found = [Evidence(answer.returncode == 0, f"stop of {job.name}: {answer}"), site.reaches("finished")]
        if not found[-1].holds:
            return found
        status = site.status()
        positions = {source: at["tokens"] for source, at in (status["stop"]["positions"] or {}).items()}
        for source, tokens in positions.items():
            job.processes[source]["tokens"] = tokens
        if job.lockstep:
            found.append(Evidence(len(set(positions.values())) == 1, f"in lockstep, it ended at {positions}"))
        if job.fed:
            job.fed = job.fed[: status["live_sources"]["antenna"]["durable"]]
            found.append(
                Evidence(len(job.fed) >= acknowledged, f"{len(job.fed)} of {acknowledged} were kept")
            )
        kept = site.ask("cat", "out").stdout.startswith(saved)
        return [*found, Evidence(kept, f"the stop took back output of {job.name}"), site.finishes_right()]


def leave(crew: Crew, way: str, leads: bool, crash: bool) -> Findings:
    when = f"after {way} of {'the leader' if leads else 'a worker'}{', and a kill' if crash else ''}"
    leaver, other = crew.choose(leads), crew.choose(not leads)
    moves, recoveries, start = crew.count("move"), crew.count("recovery"), time.time()

    def drain() -> subprocess.CompletedProcess[bytes]:
        """It has to ask the leader. If that is killed first, it says so and is run again."""
        while True:
            answer = crew.ask("drain", f"{leaver.host}:{WORKER_PORT}")
            lacks_leader = crash and not leads and answer.returncode == 1 and b"leader" in answer.stderr
            if not lacks_leader or time.time() > start + REPLACE_SECONDS:
                return answer

    with ThreadPoolExecutor() as pool:
        if way == "drain":
            draining = pool.submit(drain)
        else:
            leaver.process.terminate()
        if crash:
            time.sleep(crew.dice.uniform(0.02, 0.3))
            other.kill()
    if way == "drain":
        yield Evidence(draining.result().returncode == 0, f"{when}: {draining.result()}")
    comes_true(lambda: leaver.process.poll() is not None)
    yield Evidence(leaver.process.poll() == 0, f"{when}, its exit code was {leaver.process.poll()}")
    yield at_most(time.time() - start, TERMINATE_SECONDS, f"{when}, seconds until it had gone")
    yield crew.goes_on(when)
    if not leads and not crash:
        moved = crew.count("move") > moves and crew.count("recovery") == recoveries
        yield Evidence(moved, f"{when}, there was no move, or there was a recovery")


def leaving_and_stopping_lose_nothing(kahn: str, hosts: Hosts, folder: Path, seed: int = 1) -> Findings:
    """Workers leave in every way, alone and as another is killed. Then the jobs are stopped among kills."""
    dice = Random(seed)
    crew = Crew(kahn, hosts, folder, dice)
    yield crew.goes_on("at the start")
    for crash, leads, way in itertools.product((False, True), (False, True), ("drain", "SIGTERM")):
        yield from leave(crew, way, leads, crash)
    victims = [crew.choose(leads=True), *dice.sample(crew.workers, WORKERS)]
    with ThreadPoolExecutor(len(crew.sites)) as pool:
        stops = [pool.submit(crew.stop, site, dice.uniform(0, 1.5)) for site in crew.sites]
        for victim in victims:
            time.sleep(dice.uniform(0, 0.6))
            victim.kill()
            victim.start()
        for stop in stops:
            yield from stop.result()
