"""Live input while the job, or the disk, can't go on."""

import re
import time
from contextlib import suppress
from pathlib import Path
from random import Random

from ..evidence import Evidence, Findings
from ..hosts import Hosts, run
from ..limits import RESUME_SECONDS
from ..workload import Job
from .site import Feeder, Site, comes_true, copying_job

MIB = 2**20
NO_SPACE = re.compile("no space|is full|disk full", re.IGNORECASE)


def ingest_outlasts_the_job(kahn: str, hosts: Hosts, folder: Path) -> Findings:
    """The job needs a backlog of 80 MiB. It loses its worker, and the next one has too little memory."""
    job = Job("backlog", seconds=0, rate=0, workers=1, fed=Random(2).randbytes(120 * MIB + 5))
    job.add("antenna", "live", 0, size=MIB // 16)
    job.add("split", "fork", 0)
    job.add("late", "slice", 0, skip=80 * 16)
    job.add("join", "zip", 0)
    job.add("out", "sink", 0)
    job.connect("antenna->split", "split.0->join.0", "split.1->late", "late->join.1", "join->out")
    site, host = Site(kahn, hosts, folder, job), hosts.add(1)
    site.submit()
    feeder = Feeder(site)
    feeder.send(10 * MIB)
    yield feeder.is_acknowledged("while the job waited")

    worker = site.worker(host, "64MiB")
    yield site.reaches("running")
    worker.kill()
    yield site.reaches("paused")
    feeder.send(90 * MIB)
    yield feeder.is_acknowledged("while the job was paused")

    worker.start()
    yield site.reaches("out_of_memory")
    feeder.send(len(job.fed))
    yield feeder.is_acknowledged("while the job was out of memory")
    feeder.pipe.close()
    yield Evidence(comes_true(lambda: feeder.process.poll() == 0), "feed did not exit 0 at the end of input")

    worker.kill()
    site.worker(host, "512MiB")
    site.submit()
    yield site.finishes_right()


def full_disk_damages_nothing(kahn: str, hosts: Hosts, folder: Path) -> Findings:
    """Another program fills the store's file system to the last byte, and later lets go."""
    site = Site(kahn, hosts, folder / "disk", copying_job(4096))
    site.job.fed = Random(3).randbytes(12 * MIB + 5)
    site.folder.mkdir()
    run("mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", str(site.folder))
    site.submit()
    workers = [site.worker(hosts.add(number)) for number in (1, 2)]
    feeder = Feeder(site)
    feeder.send(4 * MIB)
    yield feeder.is_acknowledged("before the disk was full")
    yield Evidence(comes_true(lambda: site.saved_bytes() == 4 * MIB), "the input was not saved")

    ballast, filled_at = site.folder / "ballast", time.time()
    with ballast.open("wb", buffering=0) as file:
        for tick in range(120):
            # It takes whatever the job frees, too.
            with suppress(OSError):
                while file.write(bytes(MIB)):
                    pass
            if tick == 0:
                feeder.send(len(site.job.fed))
            time.sleep(0.1)
    yield Evidence(feeder.durable < feeder.sent, "feed acknowledged more than the disk could hold")
    yield Evidence(bool(NO_SPACE.search(feeder.errors.read_text())), f"feed gave no cause in {feeder.errors}")
    saved = site.ask("cat", "out").stdout
    yield Evidence(len(saved) >= 4 * MIB and site.job.fed.startswith(saved), "saved output changed")

    ballast.unlink()
    yield feeder.is_acknowledged("once there was space")
    resumed = comes_true(lambda: site.saved_bytes() > len(saved), RESUME_SECONDS)
    yield Evidence(resumed, "the job did not go on once there was space")
    feeder.pipe.close()
    yield site.finishes_right()
    yield Evidence(all(worker.process.poll() is None for worker in workers), "a worker exited")
    events = [event for event in site.events() if event["time"] > filled_at]
    named = any(NO_SPACE.search(str(event)) for event in events)
    yield Evidence(named, f"no event names the full disk: {events}")
