"""A fed job has freed some input, and then the store loses the job's checkpoint. Right: the job waits with that cause, and keeps its
output and its unread input. In the control nothing is lost, and it goes on."""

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
        is_settled = lambda status: status["state"] == "finished" or "checkpoint" in (status["cause"] or "")
        until(lambda: is_settled(site.status(store, "night")), 90, "it finishes, or names the cause", 0.5)
        assert site.status(store, "night")["state"] != "failed"
        saved, source = (
            site.kahn(store, "cat", "night", "out").stdout,
            site.status(store, "night")["live_sources"]["sky"],
        )
        if saved != (INPUT[:8000] if is_lost else INPUT):
            return f"the sink has {len(saved)} bytes, or wrong ones"
        is_kept = lambda: any(
            it.is_file() and INPUT[8000:] in it.read_bytes() for it in store.rglob("jobs/**/*")
        )
        return (
            is_lost
            and not (source["trimmed"] <= 8000 and source["durable"] == len(INPUT) and is_kept())
            and "unread input is gone"
        )


assert not trial(False), "the control fails"
verdict(trial(True), "the job named the cause, and kept what it had")
