"""A directory store is backed up while a job writes a file with `write_file`; the original goes on, and finishes the file. The backup is then
started as a cluster of its own, and its job is stopped. "A copy never changes the original": the file must stay whole. The control cancels instead."""

import os

from _operators import *


def trial(command):
    with Site() as site:
        store, backup, file, sky = (
            site.dir / "store",
            site.dir / "backup",
            site.dir / "night.bin",
            os.urandom(24000),
        )
        processes = {"sky": {"kind": "live", "size": 8}, "out": {"kind": "write_file", "path": str(file)}}
        site.kahn(store, "submit", site.network("night", processes, [("sky", "out")]))
        workers = site.workers(store, 2, "--allow-programs")
        site.kahn(store, "feed", "night", "sky", "--keep-open", input=sky[:8000])
        until(lambda: site.status(store, "night")["live_sources"]["sky"]["trimmed"], 40, "a checkpoint", 0.5)
        site.kill(*workers)
        site.run("cp", "-a", store, backup)
        workers = site.workers(store, 2, "--allow-programs")
        site.kahn(store, "feed", "night", "sky", "--offset", 8000, input=sky[8000:])
        site.kahn(store, "wait", "night")
        site.kill(*workers)
        assert file.read_bytes() == sky

        site.workers(backup, 2, "--allow-programs")
        time.sleep(4)
        done = site.kahn(backup, command, "night", check=False)
        time.sleep(1)
        in_store = len(site.kahn(store, "cat", "night", "out").stdout)
        print(
            f"{command} on the copy exited {done.returncode}; the file has {file.stat().st_size} of {len(sky)} bytes; the original store has {in_store}"
        )
        return file.read_bytes() == sky


assert trial("cancel"), "the control fails"
verdict(
    not trial("stop")
    and "stopping the copy's job cut the original's finished output file, which was the only copy",
    "the file is whole",
)
