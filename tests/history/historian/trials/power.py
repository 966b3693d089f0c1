"""A directory store whose machine keeps losing power under a running job."""

import shutil
import time
from pathlib import Path
from random import Random

from .. import model, workload
from ..disk import Disk
from ..evidence import Evidence, Findings
from ..hosts import Hosts
from ..workload import Job
from .site import Feeder, Site

CUTS, PIECE_BYTES = 12, 5003


def directory_survives_power_cuts(kahn: str, hosts: Hosts, folder: Path) -> Findings:
    """Each cut follows at once on seeing more saved. The job is cancelled before every third, and resumed."""
    dice, job = Random(6), Job("recorded", seconds=600, rate=200)
    workload.recorded(job, dice)
    site, disk = Site(kahn, hosts, folder, job), Disk(folder / "store")
    shutil.rmtree(site.store / "lost+found")
    site.submit(2)
    workers = [site.worker(hosts.add(number)) for number in (1, 2)]
    durable = saved = 0
    for cut in range(CUTS):
        feeder = Feeder(site, durable)
        until, seen = time.time() + 1 + 2 * dice.random(), saved
        while time.time() < until + 30 and (time.time() < until or seen == saved):
            feeder.send(feeder.sent + PIECE_BYTES)
            time.sleep(0.02)
            saved, seen = seen, site.saved_bytes()
        yield Evidence(seen > saved, f"the job saved no more before cut {cut}")
        if cancels := cut % 3 == 2:
            site.ask("cancel")
        for server in workers:
            server.process.kill()
        feeder.kill()
        for server in workers:
            server.kill()
        disk.cut_power()
        disk.mount()
        durable, saved, status = feeder.durable, len(site.ask("cat", "out").stdout), site.status()
        yield Evidence(saved >= seen, f"cut {cut} left {saved} of {seen} saved bytes")
        kept = status["live_sources"]["antenna"]["durable"]
        yield Evidence(kept >= durable, f"cut {cut} left {kept} of {durable} acknowledged bytes")
        yield Evidence(cancels == (status["state"] == "cancelled"), f"cut {cut} left it {status['state']}")
        for server in workers:
            server.start()
        if cancels:
            site.submit(2)

    site.ask("feed", "antenna", "--offset", str(kept))
    job.fed = job.fed[:kept]
    yield site.finishes_right()
    site.ask("export", str(folder / "exported"))
    exported = {path.stem: path.read_bytes() for path in (folder / "exported").iterdir()}
    yield Evidence(exported == model.outputs(job.network, job.fed), "export wrote wrong bytes")
