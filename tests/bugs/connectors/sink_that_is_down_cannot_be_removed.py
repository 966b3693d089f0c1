"""A job must be able to go on without a destination that is down for good. Three sinks on a fork have their databases locked,
one of them from the start. A `set` before them, a mend that removes one, a mend that redirects one, and a `stop` have 30 s each.

The new database must have all rows from where the old one ends, and the third sink every row once its own is back.
`--control` has no outage."""

import time

import kahn
import numpy as np
from _connectors import Site, comes_true, is_control, until, verdict
from _outages import Rows, outage, rows


def build(**databases):
    network = kahn.Network("two")
    add = network.add
    network.chain(
        add("input", "count", rate=100), add("scale", "map"), add("fork", "fork"), add("out", "sink")
    )
    for port, (name, path) in enumerate(databases.items(), 1):
        network.connect(f"fork.{port}", add(name, Rows(path)))
    return network


def saved():
    return job.status().sinks["out"].saved_bytes


def step(what, call):
    began = time.monotonic()
    try:
        call()
    except kahn.KahnError as error:
        verdict(f"{what} failed: {error}", "")
    took, before = time.monotonic() - began, saved()
    print(f"{what} took {took:.1f} s")
    if took > 30 or not comes_true(lambda: saved() > before, 15):
        verdict(f"{what} took {took:.0f} s, and {saved() - before} more bytes were saved", "")


def downs():
    return {
        event["chain"][0]
        for event in job.events()
        if "keeps trying" in event.get("cause", "") and "chain" in event
    }


with Site() as site:
    late, old, new, gone = (site.dir / f"{name}.db" for name in ("late", "old", "new", "gone"))
    site.worker(), site.worker()
    with outage(late, not is_control()):
        job = site.cluster.submit(build(late=late, moved=old, gone=gone))
        until(lambda: rows(old) and rows(gone), 60, "the first rows")
        with outage(old, not is_control()), outage(gone, not is_control()):
            until(lambda: is_control() or len(downs()) == 3, 60, "three stalls")
            step("the set", lambda: job.set("scale", mul=3))
            step("the removal", lambda: site.cluster.mend(build(late=late, moved=old)))
            step("the redirection", lambda: site.cluster.mend(build(late=late, moved=new)))
            site.launch(site.binary, "stop", "two")
            if not comes_true(lambda: job.status().json["sinks"]["out"]["ended"], 30):
                verdict(f"the stop did not end the other sink: {job.status().json['stall']}", "")
    comes_true(lambda: job.status().state == "finished", 60)
    right = list(enumerate(job.read("out", np.uint64).tolist()))
    moved, kept = sorted({*rows(old), *rows(new)}), rows(gone)
    verdict(
        (job.status().state, rows(late), moved, kept) != ("finished", right, right, right[: len(kept)])
        and f"it is {job.status().state}; of {len(right)} rows, the sinks have {len(rows(late))} and {len(moved)}",
        "the job went on, and lost no row",
    )
