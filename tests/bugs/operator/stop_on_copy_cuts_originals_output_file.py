"""A directory store is backed up while a job writes a file with `write_file`; the original goes on, and finishes the file. The backup is then
started as a cluster of its own, and its job is stopped. "A copy never changes the original": the file must stay whole, and `stop` must end.
That is tried with the file's label deleted too, so that the copy's job gets to the file. The control cancels instead."""

import os
from concurrent.futures import ThreadPoolExecutor

from _operators import *


def trial(site, command, has_label):
    store, backup, file = (site.dir / name for name in ("store", "backup", "night.bin"))
    sky = os.urandom(24000)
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

    if not has_label:
        (site.dir / ".night.bin.kahn").unlink()
    site.workers(backup, 2, "--allow-programs")
    time.sleep(4)
    # A sink's error is tried again for two minutes, in case a lost worker still holds its file.
    done = site.kahn(backup, command, "night", check=False, timeout=240)
    time.sleep(1)
    state = site.status(backup, "night")["state"]
    story = f"{command} on the copy (label: {has_label}) exited {done.returncode}, and its job is {state}; "
    story += f"the file has {file.stat().st_size} of {len(sky)} bytes"
    print(story)
    has_ended = done.returncode in (0, 1) and state in ("cancelled", "failed", "finished")
    return not (has_ended and file.read_bytes() == sky) and story


with Site() as one, Site() as two, Site() as three, ThreadPoolExecutor() as pool:
    control, *faults = pool.map(trial, [one, two, three], ["cancel", "stop", "stop"], [True, True, False])
assert not control, "the control fails"
verdict("; ".join(filter(None, faults)), "the file is whole")
