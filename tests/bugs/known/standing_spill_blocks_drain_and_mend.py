"""A paced job keeps saving while 150 MiB wait on a worker's disk for a reader that takes them only at the end. Right: `drain` of that
worker and `submit --mend` each end within 75 s, by doing it or by a clear refusal, as they do when the backlog is in memory."""

import itertools
from concurrent.futures import ThreadPoolExecutor

from _known import *

BLOCKS, LIMIT = 2400, 75


def network(site, amount):
    # The blocks come from a running hash, so a checkpoint cannot just go back to before them. The gather takes the last block, then
    # an hour of ticks, and only then all the blocks.
    processes = {
        "numbers": {"kind": "count", "tokens": BLOCKS},
        "hash": {"kind": "zip"},
        "again": {"kind": "fork"},
        "blocks": {"kind": "map", "size": 65536},
        "split": {"kind": "fork"},
        "last": {"kind": "slice", "skip": BLOCKS - 1},
        "clock": {"kind": "count", "tokens": 36000, "rate": 10},
        "join": {"kind": "gather", "counts": [1, 36001, 1]},
        "sum": {"kind": "zip"},
        "add": {"kind": "add", "amount": amount},
        "out": {"kind": "sink"},
    }
    chain = ["numbers", "hash", "again", "blocks", "split", "last", "join", "sum", "add", "out"]
    loop = {"from": "again.1", "to": "hash.1", "initial": [0]}
    return site.network(
        "j", processes, [*itertools.pairwise(chain), loop, ("clock", "join.1"), ("split.1", "join.2")]
    )


def trial(site, command, memory):
    store = site.dir / "store"
    start = lambda disk: site.start(
        KAHN, "worker", "--store", store, "--threads", 1, "--memory", memory, "--disk", disk
    )
    first = address(start("disk0"))
    site.kahn(store, "submit", network(site, 1), "--workers", 1)
    until(lambda: site.saved(store, "j") > 400, 60, "output")
    start("disk1")
    until(lambda: len(members(site, store)) == 2, 30, "a spare")
    spilled = any(e["event"] == "spill" for e in events(site, store, "j"))
    began, before = time.time(), site.saved(store, "j")
    words = ["drain", first] if command == "drain" else ["submit", network(site, 2), "--mend"]
    child = site.start(KAHN, *words, "--store", store)
    saved, moved, still, shown = before, began, 0, set()
    while child.poll() is None and time.time() < began + LIMIT:
        status = site.status(store, "j")
        shown.add((status["state"], status["cause"]))
        if total(status) > saved:
            saved, moved = total(status), time.time()
        still = max(still, time.time() - moved)
        time.sleep(0.3)
    print(
        f"{command}, {'spilled' if spilled else 'in memory'}: exit {child.poll()} after {time.time() - began:.1f} s; the job stood still for "
        f"{still:.1f} s; shown: {shown}; said: {child.log.read_text().strip()[-300:]!r}"
    )
    return spilled, child.poll(), still


with Site() as a, Site() as b, Site() as c, Site() as d, ThreadPoolExecutor() as pool:
    found = list(pool.map(trial, (a, b, c, d), ("drain", "mend") * 2, ("1GiB", "1GiB", "96MiB", "96MiB")))
assert all(not spilled and code == 0 for spilled, code, _ in found[:2]), "the control fails too"
assert all(spilled for spilled, _, _ in found[2:]), "nothing was spilled"
hung = [name for name, (_, code, _) in zip(("drain", "--mend"), found[2:]) if code is None]
verdict(hung and f"{' and '.join(hung)} had not ended after {LIMIT} s", "drain and --mend ended")
