"""A store whose files rot, shrink, vanish or get mixed up."""

import itertools
import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from .. import model
from ..evidence import Evidence, Findings
from ..hosts import Hosts
from ..limits import RESUME_SECONDS
from ..workload import Job, recorded
from .site import Site, comes_true


def flip_a_bit(path: Path) -> None:
    # A file whose name is all that it says gains a byte.
    content = bytearray(path.read_bytes() or b"\0")
    content[-1 - len(content) // 8] ^= 1
    path.write_bytes(content)


def cut_short(path: Path) -> None:
    path.write_bytes(path.read_bytes()[: path.stat().st_size // 2])


def swap_with_another(path: Path) -> None:
    others = [other for other in sorted(path.parent.iterdir()) if other != path and other.is_file()]
    path.write_bytes(others[0].read_bytes() if others else b"")


DAMAGES: list[Callable[[Path], None]] = [flip_a_bit, cut_short, swap_with_another, Path.unlink]


def interrupt(site: Site, host: str) -> None:
    """Leaves saved output, a checkpoint with a backlog, and input that is only in the journal."""
    third = len(site.job.fed) // 3
    site.submit()
    worker = site.worker(host)
    site.ask("feed", "antenna", "--keep-open", stdin=site.job.fed[:third])
    comes_true(lambda: site.saved_bytes() and any(site.store.rglob("checkpoints/*")))
    site.ask("feed", "antenna", "--keep-open", stdin=site.job.fed[: 2 * third])
    comes_true(lambda: site.status()["sinks"]["raw"]["saved_bytes"] > 1.9 * third)
    worker.kill()
    site.ask("feed", "antenna", stdin=site.job.fed)


def damage_is_never_data(kahn: str, hosts: Hosts, folder: Path) -> Findings:
    """Each damage hits one file in a copy of the store. The job must end right, or say why it can't."""
    job = Job("recorded", seconds=3, rate=1000, workers=1)
    recorded(job, Random(4))
    right = model.outputs(job.network, job.fed)
    site, host = Site(kahn, hosts, folder / "whole", job), hosts.add(1)
    site.folder.mkdir()
    interrupt(site, host)
    before = {sink: len(site.ask("cat", sink).stdout) for sink in right}

    def reads(copy: Site, least: dict[str, int]) -> Findings:
        for sink, saved in right.items():
            read = copy.ask("cat", sink)
            yield Evidence(saved.startswith(read.stdout), f"cat gave wrong bytes of {sink} in {copy.folder}")
            whole = len(read.stdout) >= least[sink] if read.returncode == 0 else bool(read.stderr)
            yield Evidence(whole, f"cat gave less of {sink} in {copy.folder}, and no error")

    def attempt(path: Path, damage: Callable[[Path], None]) -> list[Evidence]:
        name = path.relative_to(site.folder)
        copy = site.at(folder / f"{damage.__name__}-{'-'.join(name.parts[-3:])}")
        shutil.copytree(site.folder, copy.folder)
        damage(copy.folder / name)
        evidence = list(reads(copy, before))
        worker = copy.worker(host)

        def has_an_outcome() -> bool:
            if (answer := copy.ask("status")).returncode:
                return bool(answer.stderr)
            told = [event for event in copy.events() if path.name in str(event)]
            return copy.status().get("state") in ("finished", "failed") or bool(told)

        what = f"the job in {copy.folder} neither ended nor named the file"
        evidence.append(Evidence(comes_true(has_an_outcome, 2 * RESUME_SECONDS), what))
        worker.kill()
        finished = copy.status().get("state") == "finished"
        return [*evidence, *reads(copy, {sink: len(right[sink]) for sink in right} if finished else before)]

    # The newest file of each folder is the one most likely to be needed.
    files = sorted(
        (path for path in site.store.rglob("*") if path.is_file()), key=lambda path: path.stat().st_mtime
    )
    newest = {path.parent: path for path in files}.values()
    cases = [
        (path, damage) for path, damage in itertools.product(newest, DAMAGES) if path.parent != site.store
    ]
    yield Evidence(all(before.values()) and len(cases) >= 16, f"too little to damage: {before}, {cases}")
    with ThreadPoolExecutor(12) as pool:
        for evidence in pool.map(lambda case: attempt(*case), cases):
            yield from evidence
