"""A fed job has freed some input, and then the store loses the job's checkpoint. Right: the job goes on, as it does if nothing is lost."""

import os
import shutil

from _operators import *

INPUT = os.urandom(16_000)


def trial(is_lost):
    with Site() as site:
        store, processes = site.dir / "store", {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
        site.kahn(store, "submit", site.network("night", processes, [("sky", "out")]))
        site.kahn(store, "feed", "night", "sky", "--keep-open", input=INPUT[:8000])
        workers = site.workers(store, 1)
        until(lambda: site.status(store, "night")["live_sources"]["sky"]["trimmed"], 60, "input is freed")
        site.kill(*workers)
        for folder in list(store.glob("objects/jobs/*/checkpoints")) * is_lost:
            shutil.rmtree(folder)
        site.kahn(store, "feed", "night", "sky", input=INPUT)
        site.workers(store, 1)
        site.kahn(store, "wait", "night", check=False)
        saved = site.kahn(store, "cat", "night", "out").stdout
        return saved != INPUT and f"the job stopped: {site.status(store, 'night')['cause']}"


assert not trial(False), "the control fails"
verdict(trial(True), "the job went on")
