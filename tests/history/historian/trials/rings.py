"""Deadlocks whose cycle spans 40 workers. The check feeds the token that closes each, and times it itself."""

import time
from pathlib import Path
from random import Random

from ..evidence import Evidence, Findings, at_most
from ..hosts import Hosts
from ..limits import STALL_SECONDS
from ..workload import KIB, Job
from .site import Feeder, Site, comes_true

WORKERS, BACKLOG_TOKENS = 40, 50
HOPS = [f"hop{number}" for number in range(WORKERS)]


def ring_job(name: str, tokens: int, skip: int) -> Job:
    """Each queue holds one token, and `split.1` reaches `join.1` by way of every worker."""
    job = Job(name, seconds=0, rate=0, workers=WORKERS, fed=Random(tokens).randbytes(tokens * KIB))
    job.add("antenna", "live", 0, size=KIB)
    job.add("split", "fork", 0)
    job.add("late", "slice", 1, skip=skip)
    job.add("join", "zip", 2)
    job.add("out", "sink", 3)
    for group, (hop, before) in enumerate(zip(HOPS, ["split.1", *HOPS], strict=False)):
        job.add(hop, "slice", group, skip=0)
        job.connect(f"{before}->{hop}", capacity=1)
    job.connect(f"{HOPS[-1]}->late", capacity=1)
    return job


def artificial(site: Site) -> Findings:
    feeder = Feeder(site)
    start = time.time()
    feeder.send(len(site.job.fed))
    comes_true(site.saved_bytes)
    yield at_most(
        time.time() - start, STALL_SECONDS, "seconds until the sink got past an artificial deadlock"
    )
    feeder.pipe.close()
    yield site.finishes_right()
    grown = {event["channel"] for event in site.events() if event["event"] == "grow"}
    yield Evidence(grown == {"split.0->join.0"}, f"the queues that grew were {grown}")


def true(site: Site) -> Findings:
    def reports() -> list[set[str]]:
        return [set(event["cycle"]) for event in site.events() if event["event"] in ("deadlock", "grow")]

    feeder = Feeder(site)
    feeder.send(KIB)
    comes_true(site.saved_bytes)
    time.sleep(STALL_SECONDS)
    yield Evidence(not reports(), f"an empty ring that waited on its source was reported: {reports()}")
    start = time.time()
    feeder.send(2 * KIB)
    yield site.reaches("deadlocked")
    yield at_most(time.time() - start, STALL_SECONDS, "seconds until a true deadlock stopped the job")
    yield Evidence(reports() == [{"join", "split", "late", *HOPS}], f"the cycles reported were {reports()}")


def wide_deadlocks_end_in_time(kahn: str, hosts: Hosts, folder: Path) -> Findings:
    lagging = ring_job("lagging", BACKLOG_TOKENS + 1, skip=BACKLOG_TOKENS)
    lagging.connect("antenna->split", "split.0->join.0", "late->join.1", "join->out", capacity=1)
    leaking = ring_job("leaking", 2, skip=2)
    leaking.connect("antenna->join.0", "join->split", "split.0->out", capacity=1)
    leaking.connect("late->join.1", capacity=1, initial=[7])
    for number in range(WORKERS):
        Site(kahn, hosts, folder, lagging).worker(hosts.add(1 + number), "64MiB")
    for job, findings in (lagging, artificial), (leaking, true):
        site = Site(kahn, hosts, folder, job)
        site.submit(WORKERS)
        yield site.reaches("running")
        yield Evidence(len(set(site.status()["workers"])) == WORKERS, f"{job.name} lacks workers")
        yield from findings(site)
