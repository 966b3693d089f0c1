"""A mend that only renames a user's sink has it clear away all that the job has written, and exits 0.

The job is `examples/events/counts.py`. After 1,000 rows, `database` is renamed `sqlite`, with the same class and path.
The new process is told that it is `fresh`, which the manual keeps for "a new job, or one that has no checkpoint yet", so
it drops the table. A mended job cannot replay them. The rows must stay, or the mend must be refused, as it is
for `write_file`. `--control` renames nothing, and mends the job with another stage before the sink.
"""

import os
import sqlite3
import sys

import kahn
from _reports import CONTROL, Lab

from _harness.verdicts import verdict
from _harness.waits import until

sys.path.insert(0, os.path.join(os.environ["KAHN_SOURCE"], "examples/events"))
from counts import Count, Database


def network(*names):
    network = kahn.Network("counts")
    ends = [network.add("lines", "live", size=32), network.add("count", Count())]
    ends += [network.add(name, "slice") for name in names[:-1]]
    network.chain(*ends, network.add(names[-1], Database(lab.dir / "counts.db")))
    return network


def users():
    try:
        return [
            user
            for (user,) in sqlite3.connect(lab.dir / "counts.db").execute(
                "select user from counts order by user"
            )
        ]
    except sqlite3.OperationalError:
        return []


def second(number, users):
    lines = [f'{{"user": {user}}}' for user in users] + [f"@{1800000000 + number}"]
    return "".join(line.ljust(32, "\n") for line in lines).encode()


with Lab(2) as lab:
    job = lab.cluster.submit(network("database"))
    with job.feed("lines") as feeder:
        feeder.write(second(1, range(1000)))
        until(lambda: len(users()) == 1000, 40, "the first rows were not written")
        (network("relay", "database") if CONTROL else network("sqlite")).save(lab.dir / "new.json")
        done = lab.call("submit", "new.json", "--mend", check=False)
        print("the mend exited", done.returncode, done.said, done.stdout.decode().strip())
        feeder.write(second(2, range(1000, 1010)))
    state, cause = lab.outcome("counts")
    left = users()
verdict(
    f"the job is {state}: {cause}"
    if state != "finished"
    else left != list(range(1010)) and f"the job has finished, and its table holds {len(left)} of 1010 rows",
    "the table holds all 1010 rows",
)
