"""One Python stage passes records of a structured type to another, and some wait in the channel. A mend gives both ends a type with the
same fields in another order.

docs/changes.md refuses a mend if waiting tokens become "of another type". Right: it is refused, or every record keeps its values.
With --control the mend changes only the channel's capacity."""

import sys
from pathlib import Path

import kahn
import numpy as np

sys.path.append(str(Path(__file__).parents[1]))
from connectors._connectors import Site, is_control, until, verdict

RECORDS, FIELDS = 8, [("ra", "<f8"), ("dec", "<f8")]


class Find(kahn.Stage):
    number = kahn.In(np.uint64, 1)
    progress = kahn.Out(np.uint64, 1)

    def __init__(self, fields):
        self.found = kahn.Out(fields, 1)

    def fire(self, state, number):
        record = np.zeros(1, self.found.dtype)
        record["ra"], record["dec"] = number, -30
        self.found.write(record)
        self.progress.write(number)


class Report(kahn.Stage):
    go = kahn.In(np.uint64, 1)
    places = kahn.Out(np.float64, 2)

    def __init__(self, fields):
        self.found = kahn.In(fields, 1)

    def fire(self, state, go, found):
        self.places.write(np.concatenate([found["ra"], found["dec"]]))


def network(fields, capacity):
    made = kahn.Network("places")
    made.chain(made.add("numbers", "live"), made.add("find", Find(fields)), made.add("progress", "sink"))
    made.chain(made.add("go", "live"), made.add("report", Report(fields)), made.add("out", "sink"))
    made.connect("find.found", "report.found", capacity=capacity)
    return made


with Site() as site:
    site.worker()
    job = site.cluster.submit(network(FIELDS, 1024))
    with job.feed("numbers") as numbers:
        numbers.write(np.arange(RECORDS, dtype=np.uint64))
        until(lambda: site.saved("places", "progress") == 8 * RECORDS, 90, "the records are written")
        try:
            site.cluster.mend(network(FIELDS, 2048) if is_control() else network(FIELDS[::-1], 1024))
        except kahn.BadInput as refusal:
            print(refusal)
    site.call("feed", "places", "go", input=bytes(8 * RECORDS))
    job.wait(90)
    places = job.read("out", (np.float64, 2)).tolist()
    wrong = [place for number, place in enumerate(places) if place != [number, -30]]
    verdict(
        (wrong or len(places) != RECORDS)
        and f"the mend was made, and {len(wrong)} places are like {wrong[-1:]}",
        "every record has its values",
    )
