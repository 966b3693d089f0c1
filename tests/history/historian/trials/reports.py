"""What a job says when it can't go on, and how soon it saves when it can, timed by the check's own clock."""

import time
from pathlib import Path
from random import Random

from .. import memory, model
from ..evidence import Evidence, Findings, at_most
from ..hosts import Hosts
from ..limits import STALL_SECONDS, UNTOUCHED_SECONDS
from ..promises import is_path
from ..workload import KIB, Job
from .site import Feeder, Site, comes_true, copying_job

WORKER_MIB, TOKEN_BYTES = 64, 16 * KIB
TOKENS_IN_MIB = KIB * KIB // TOKEN_BYTES
# The second that kahn promises, then a synced directory's time, and polling.
SAVE_SECONDS = 1.5


def backlog_job(name: str, backlog_mib: int) -> Job:
    """`out` needs the backlog between two workers after its first 100 tokens. `aside` needs none."""
    job = Job(name, seconds=4, rate=100)
    backlog = backlog_mib * TOKENS_IN_MIB
    job.add("source", "random", 0, seed=5, tokens=2 * backlog, size=TOKEN_BYTES)
    job.add("split", "fork", 0)
    job.add("late", "slice", 1, skip=backlog)
    job.add("join", "zip", 1)
    job.add("out", "sink", 1)
    job.connect("source->split", "split.0->join.0", "split.1->late", "join->out", capacity=64 * KIB)
    job.connect("late->join.1", initial=list(range(100)))
    job.add_paced("clock", "count", 0)
    job.add("aside", "sink", 1)
    job.connect("clock->aside")
    return job


def memory_is_used_or_reported(kahn: str, hosts: Hosts, folder: Path) -> Findings:
    """One backlog is half of two workers' memory. The next is twice all of it, and a worker restarts meanwhile."""
    site = Site(kahn, hosts, folder, backlog_job("fitting", WORKER_MIB))
    site.submit(2)
    workers = [site.worker(hosts.add(number), f"{WORKER_MIB}MiB") for number in (1, 2)]
    yield site.finishes_right()

    site = Site(kahn, hosts, folder, backlog_job("too_large", 4 * WORKER_MIB))
    site.submit(2)
    yield Evidence(comes_true(site.saved_bytes), "the job saved nothing before its backlog")
    workers[1].kill()
    workers[1].start()
    waited = site.ask("wait")
    yield Evidence(waited.returncode == 4, f"wait exited with {waited.returncode}")
    cycle = {"split", "late", "join"}
    yield Evidence(all(name in waited.stderr.decode() for name in cycle), f"wait said {waited.stderr!r}")
    reported = [event["cycle"] for event in site.events() if event["event"] == "out_of_memory"]
    right_cycles = [each for each in reported if set(each) == cycle and is_path(site.job, each)]
    yield Evidence(bool(reported) and reported == right_cycles, f"the cycles reported were {reported}")
    right = model.outputs(site.job.network, b"")
    yield Evidence(right["out"].startswith(site.ask("cat", "out").stdout), "out is not a prefix")
    yield Evidence(site.ask("cat", "aside").stdout == right["aside"], "aside did not run to its end")
    for worker in workers:
        peak = memory.peak_of(worker.process) / 2**20
        yield Evidence(0 < peak <= WORKER_MIB, f"a worker's peak was {peak} MiB, or it had exited")
        worker.kill()

    for worker in workers:
        site.worker(worker.host, f"{8 * WORKER_MIB}MiB")
    site.submit(2)
    yield site.finishes_right()


def output_is_prompt_or_explained(kahn: str, hosts: Hosts, folder: Path) -> Findings:
    """Single tokens come at uneven times. Then none comes, and then the rest."""
    site, dice, tokens = Site(kahn, hosts, folder, copying_job(64)), Random(4), 12
    site.job.fed = dice.randbytes(64 * (tokens + 1))
    site.submit(2)
    for number in 1, 2:
        site.worker(hosts.add(number))
    yield site.reaches("running")
    feeder, start = Feeder(site), time.time()
    for token in range(1, tokens + 1):
        time.sleep(dice.random())
        feeder.send(64 * token)
        yield feeder.is_acknowledged("on a healthy cluster")
        start = time.time()
        comes_true(lambda: site.saved_bytes() == feeder.sent)
        yield at_most(time.time() - start, SAVE_SECONDS, f"seconds until token {token} was saved")

    def stalls() -> list[list[str]]:
        return [event["chain"] for event in site.events() if event["event"] == "stall"]

    yield Evidence(not stalls(), f"a job that kept moving reported stalls: {stalls()}")
    comes_true(stalls, STALL_SECONDS + UNTOUCHED_SECONDS)
    yield Evidence(stalls()[:1] == [["out", "antenna"]], f"a quiet source was reported as {stalls()}")
    time.sleep(2)
    silence, stall = time.time() - start, site.status()["stall"] or {"seconds": 0}
    yield Evidence(abs(stall["seconds"] - silence) < SAVE_SECONDS, f"after {silence:.1f} s it shows {stall}")
    feeder.send(len(site.job.fed))
    yield feeder.is_acknowledged("after the silence")
    feeder.pipe.close()
    yield site.finishes_right()
