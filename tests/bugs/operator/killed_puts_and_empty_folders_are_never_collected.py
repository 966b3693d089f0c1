"""On a directory store, a job's only sink is a `tail`, and its worker is killed three times while it puts an object.
"Store space stays flat ... a dead run's output is collected": 20 s later no half written file of those runs may be left."""

import os

from _operators import *

with Site() as site:
    store = site.dir / "store"
    processes = {
        "n": {"kind": "count", "size": 65536, "rate": 500},
        "out": {"kind": "tail", "bytes": 1000000},
    }
    site.kahn(store, "submit", site.network("tap", processes, [("n", "out")]))
    walk = lambda: os.walk(store / "objects")
    unfinished = lambda: {
        Path(folder, name)
        for folder, _, names in walk()
        for name in names
        if "#" in name and "/output/" in folder
    }
    dead = set()
    for _ in range(3):
        [worker] = site.workers(store, 1)
        time.sleep(5)
        until(lambda: unfinished() - dead, 30, "a put is under way", 0.001)
        site.kill(worker)
        dead |= unfinished()
    site.workers(store, 1)
    time.sleep(20)
    left = [file for file in dead if file.exists()]
    empty = sum(not folders and not names for _, folders, names in walk())
    print(
        f"{len(left)} of {len(dead)} half written files are left, with {sum(file.stat().st_size for file in left)} bytes; {empty} folders are empty"
    )
verdict(left and "dead runs' half written objects stay after those runs were swept", "they were collected")
