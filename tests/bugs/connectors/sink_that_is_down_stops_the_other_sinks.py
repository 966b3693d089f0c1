"""While one sink's database is locked, the job's other sinks must go on saving: one beside it on a fork, and one on a branch that
shares no channel with it. Each try takes the sink 4 s.

The status must name the sink and its error. Each of five events has 3 s to be saved, before and after all workers are killed.
Once the database is back it must get every row. `--control` has no outage."""

import time

import kahn
import numpy as np
from _connectors import Site, comes_true, is_control, until, verdict
from _outages import Rows, outage, rows, stall

BATCH = 100

with Site() as site:
    database, network = site.dir / "rows.db", kahn.Network("two")
    network.chain(network.add("audit", "live"), network.add("fork", "fork"), network.add("beside", "sink"))
    network.connect("fork.1", network.add("remote", Rows(database, patience=4.0)))
    network.chain(network.add("orders", "live"), network.add("out", "sink"))
    workers = [site.worker(), site.worker()]
    job, wrong, sent, delays = site.cluster.submit(network), [], 0, []

    def send():
        global sent
        for feeder in (audit, orders):
            feeder.write(np.arange(sent, sent + BATCH, dtype=np.uint64))
        sent += BATCH

    def is_saved():
        """`status` would take 2 s, to find a trend."""
        return all(
            len(job.binary.call("cat", "two", sink, store=site.store)) == 8 * sent
            for sink in ("beside", "out")
        )

    def watch(when):
        if not (is_control() or comes_true(lambda: "`remote` is down" in stall(job), 40)):
            wrong.append(f"{when}, the status says: {stall(job)}")
        elif not (is_control() or comes_true(lambda: "database is locked" in stall(job), 20)):
            wrong.append(f"{when}, the status lacks the error: {stall(job)}")
        for _ in range(5):
            send()
            began = time.monotonic()
            if not comes_true(is_saved, 3, 0.02):
                wrong.append(f"{when}, an event of the other sinks was late")
            delays.append(round(time.monotonic() - began, 2))
            time.sleep(1)

    with job.feed("audit") as audit, job.feed("orders") as orders:
        send()
        until(lambda: len(rows(database)) == sent, 40, "the first rows")
        with outage(database, not is_control()):
            send()
            watch("at first")
            for worker in workers:
                worker.kill()
            workers = [site.worker(), site.worker()]
            send()
            until(is_saved, 60, "the recovery")
            watch("after a kill")
        send()
    comes_true(lambda: job.status().state == "finished", 60)
    if rows(database) != [(number, number) for number in range(sent)]:
        wrong.append(f"the job is {job.status().state} with {len(rows(database))} of {sent} rows")
    print("delays:", delays)
verdict("; ".join(wrong), "the other sinks went on, and the database has every row")
