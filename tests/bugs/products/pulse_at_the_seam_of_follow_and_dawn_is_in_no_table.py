"""`follow --free` takes a night's first span, and is ended with SIGTERM. `dawn` then writes what is left, to another
directory, and exits 0. A pulse lies in the last second of that span, so the search saved it after the span was freed.

Right: the pulse is in one of the two directories' tables of candidates. With --control the span ends 6 s after it."""

import csv
import json
import subprocess
import sys

from _sky import KAHN, Desk

from _harness.verdicts import verdict
from _harness.waits import until

BLOCK = 262_144 / 2.5e6
SKY = ["observe", "--antennas", 4, "--seconds", 25]

with Desk() as desk:
    time = json.loads(desk.kahn(*SKY, "--truth").stdout)["pulses"][0]["time"]
    blocks = int((time + (6 if "--control" in sys.argv else 0.3)) / BLOCK) + 1
    night = desk.launch(KAHN, *SKY, "--integration", blocks, "--pace", 1, "--workers", 1, "--threads", 2)
    until(lambda: desk.saved("observation", "manifest"), 30, "the night does not start")
    follower = desk.launch(
        "kahn-products", "follow", "observation", "night", "--every", 1, "--free", stdout=subprocess.PIPE
    )
    print("the follower printed", follower.stdout.readline().decode().strip(), f"of {blocks * BLOCK:.2f} s")
    follower.terminate()
    follower.wait()
    until(lambda: desk.saved("observation", "candidates"), 30, "the pulse is not found")
    dawn = desk.products("dawn", "observation", "rest")
    alerts = desk.products("alerts", "observation").stdout.splitlines()
    tables = {
        str(path.relative_to(desk.dir)): list(csv.DictReader(path.open()))
        for path in desk.dir.glob("*/candidates*.csv")
    }
    print({name: [row["time"] for row in rows] for name, rows in tables.items()}, len(alerts), "alerts")

is_listed = any(abs(float(row["time"]) - time) < 0.1 for rows in tables.values() for row in rows)
verdict(
    not is_listed and f"the confirmed pulse at {time:.2f} s is in none of {sorted(tables)}, and dawn exits 0",
    f"the pulse at {time:.2f} s is in a table",
)
