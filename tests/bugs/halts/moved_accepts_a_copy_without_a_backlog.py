"""A cancelled job's backlog moves to the store, which then has its only copy. The store is copied without those objects.

Right: `init --moved` refuses the copy. Control: the copy is whole, and is accepted.
"""

from halts._backlogs import *

with Cluster(3, "10MiB") as cluster:
    cluster.flags = [flags + ["--allow-programs"] for flags in cluster.flags]
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in range(4)})
    start = int(time.time()) + 4
    cluster.send(routes, start)
    cluster.kahn("submit", hanging_job(cluster, "old", [0], start)[0])
    cluster.submit("night", [1], start)
    sleep_until(start + 6)
    cluster.kahn("cancel", "old")
    # A second step begins only once the first is in the log.
    require(comes_true(lambda: len(moved(cluster)) > 50, 60), "nothing has moved")
    cluster.kill(0, 1, 2)

    copy = cluster.dir / "copy"
    shutil.copytree(cluster.store, copy, ignore=None if IS_CONTROL else shutil.ignore_patterns("backlog"))
    cluster.store = copy
    done = cluster.kahn("init", "--moved", check=False)
    print(done.said)
    verdict(
        (done.returncode == 0) != IS_CONTROL and f"`init --moved` exits {done.returncode}",
        "only a whole copy is accepted",
    )
