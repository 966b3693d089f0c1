"""A fork feeds a `write_file` and, through a small queue, a Python sink that reads 40 tokens at a time. The job is cancelled while it
flows, and then mended. So it must first replay what the file has.

docs/changes.md: such a job "must first replay on workers with its old build", and one is up. Right: the mend is made.
With --control the sink reads one token at a time."""

import sys
from pathlib import Path

import kahn
import numpy as np

sys.path.append(str(Path(__file__).parents[1]))
from connectors._connectors import Site, is_control, until, verdict

ROUNDS = 6


class Rows(kahn.Sink):
    rows = kahn.In(np.uint64, 1, tokens=1 if is_control() else 40)

    def connect(self, state, fresh):
        pass

    def fire(self, state, rows):
        pass


def network(amount):
    made = kahn.Network("rows")
    made.chain(made.add("input", "live"), made.add("shift", "add", amount=amount), made.add("split", "fork"))
    made.connect("split.0", made.add("file", "write_file", path=file))
    made.connect("split.1", made.add("rows", Rows()), capacity=1)
    return made


def length():
    return file.stat().st_size if file.exists() else 0


with Site() as site:
    file = site.dir / "file"
    site.worker()
    job = site.cluster.submit(network(0))
    site.call("feed", "rows", "input", "--keep-open", input=bytes(800_000))
    # A cancel that falls just between two lists does no harm.
    for number in range(1, ROUNDS + 1):
        before = length()
        until(lambda: length() > before + 800, 120, "the job flows", 0.02)
        job.cancel()
        try:
            site.cluster.mend(network(number))
        except kahn.BadInput as refusal:
            verdict(f"with the file at {length()} bytes, {refusal}", "")
    verdict("", f"all {ROUNDS} mends were made")
