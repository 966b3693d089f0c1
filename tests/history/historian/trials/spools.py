"""Acknowledged input that exists only on spools."""

import itertools
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from ..cluster import Server
from ..disk import Disk
from ..evidence import Evidence, Findings
from ..hosts import Hosts
from .site import Feeder, Site, comes_true, copying_job

SPOOLS, PIECES, PIECE_BYTES = 5, 40, 100_003


def spools_survive_any_two(kahn: str, hosts: Hosts, folder: Path) -> Findings:
    """Every machine loses power at the last acknowledgement. Then, from copies, each pair is never seen again."""
    site = Site(kahn, hosts, folder / "all", copying_job(4096))
    site.job.fed = Random(1).randbytes(PIECES * PIECE_BYTES)
    machines = [hosts.add(1 + index) for index in range(SPOOLS)]
    disks = [Disk(site.folder / name) for name in ["store", *machines]]
    shutil.rmtree(site.store / "lost+found")

    def spool(site: Site, host: str) -> Server:
        flags = ["--listen", f"{host}:0", "--machine", host]
        return site.serve(host, "spool", str(site.folder / host / "spool"), *flags)

    site.submit()
    spools = [spool(site, host) for host in machines]
    comes_true(lambda: (site.status().get("spools") or {}).get("up") == SPOOLS)
    feeder = Feeder(site)
    for piece in range(1, PIECES + 1):
        feeder.send(piece * PIECE_BYTES)
        yield feeder.is_acknowledged("with every spool up")
    feeder.kill()
    for server in spools:
        server.kill()
    for disk in disks:
        disk.cut_power()
    for disk in disks:
        disk.mount()
    stored = sum(path.stat().st_size for path in site.store.rglob("*") if path.is_file())
    yield Evidence(stored < len(site.job.fed) / 2, f"the store took {stored} bytes that spools should have")

    def without(lost: tuple[str, ...]) -> Evidence:
        rest = site.at(folder / f"without-{'-'.join(lost)}")
        shutil.copytree(site.folder, rest.folder, ignore=shutil.ignore_patterns("*.img", *lost))
        servers = [spool(rest, host) for host in machines if host not in lost]
        servers.append(rest.worker(servers[0].host))
        rest.ask("feed", "antenna")
        evidence = rest.finishes_right()
        for server in servers:
            server.kill()
        return evidence

    with ThreadPoolExecutor(SPOOLS) as pool:
        yield from pool.map(without, itertools.combinations(machines, 2))
