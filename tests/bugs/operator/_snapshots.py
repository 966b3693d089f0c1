"""A store on a loop device, which needs root, is copied block by block while its job writes a file with `write_file`."""

import os
from typing import NamedTuple

from _operators import Site, until


class Outcome(NamedTuple):
    added: int
    """The bytes that the snapshot has added to the file."""
    file: bytes
    finished: list[bytes]
    """The input of each job that has finished."""


def trial(is_beside):
    """The snapshot is mounted beside the original or in its place, and fed other input. In the second case the original
    then comes back. If its job fails, it must name the first byte that differs, and change nothing."""
    start, of_snapshot, of_original = (os.urandom(8000) for _ in range(3))
    with Site() as site:
        disk, elsewhere, file = site.dir / "disk", site.dir / "elsewhere", site.dir / "night.bin"
        disk.mkdir(), elsewhere.mkdir()
        site.run("truncate", "-s", "64M", "image")
        site.run("mkfs.ext4", "-q", "image")
        site.run("mount", "-o", "loop", "image", disk)
        try:
            store = disk / "store"
            processes = {"sky": {"kind": "live", "size": 8}, "out": {"kind": "write_file", "path": str(file)}}
            site.kahn(store, "submit", site.network("night", processes, [("sky", "out")]))
            workers = site.workers(store, 1, "--allow-programs")
            site.kahn(store, "feed", "night", "sky", "--keep-open", input=start)
            until(
                lambda: site.status(store, "night")["live_sources"]["sky"]["trimmed"], 40, "a checkpoint", 0.5
            )
            site.kill(*workers)
            site.run("umount", disk)
            site.run("cp", "image", "snapshot")
            if is_beside:
                site.run("mount", "-o", "loop", "image", disk)
                store = elsewhere / "store"
            site.run("mount", "-o", "loop", "snapshot", store.parent)

            site.kahn(store, "feed", "night", "sky", "--offset", 8000, input=of_snapshot)
            site.workers(store, 1, "--allow-programs")
            has_tried = lambda status: status["state"] == "finished" or "night.bin" in (status["cause"] or "")
            until(lambda: has_tried(site.status(store, "night")), 60, "the snapshot's job runs")
            written = file.read_bytes()
            finished = [start + of_snapshot] * (site.status(store, "night")["state"] == "finished")
            if not is_beside:
                site.kill(*site.children)
                site.run("umount", disk)
                site.run("mount", "-o", "loop", "image", disk)
                site.kahn(store, "feed", "night", "sky", "--offset", 8000, input=of_original)
                site.workers(store, 1, "--allow-programs")
                done = site.kahn(store, "wait", "night", check=False, timeout=120)
                if done.returncode:
                    assert (
                        done.returncode == 1 and "from byte 8000 on it holds something else" in done.said
                    ), done
                    assert file.read_bytes() == written
                else:
                    finished.append(start + of_original)
            return Outcome(len(written) - 8000, file.read_bytes(), finished)
        finally:
            site.kill(*site.children)
            site.run("umount", disk, elsewhere, check=False)
