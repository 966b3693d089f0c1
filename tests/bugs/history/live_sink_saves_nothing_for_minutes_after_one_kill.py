"""One worker of a live job that is on time is killed, and a sink that had saved all the input saves nothing for ten minutes.

The job is in `_burst.py`. It has no spare, so it restarts on the other worker. (`--drain` drains the worker in place of
the kill, which does the same. `--cancel` cancels the job and submits it again, which sometimes does.)

Right: `archive` saves again within 30 s; the promise is 6 s. With --control nothing is killed."""

from _burst import *

with Cluster() as cluster:
    begin(cluster)
    worker = cluster.host("job", "pair")
    if CONTROL:
        pass
    elif "--drain" in sys.argv:
        cluster.call("drain", worker)
    elif "--cancel" in sys.argv:
        cluster.call("cancel", "job")
        cluster.call("submit", cluster.dir / "job.json")
    else:
        cluster.kill(worker)
    time.sleep(2)
    before = cluster.saved("job", "archive")
    has_saved = comes_true(lambda: cluster.saved("job", "archive") > before, 30, 0.5)
    cluster.story("job")
    print(cluster.call("why", "job", "archive", check=False).stdout.decode())
    reasons = cluster.status("job")["verdict"]["reasons"]
    conclude(
        not has_saved, f"`archive` saved nothing for 30 s, though it is fed: {reasons}", "`archive` saves"
    )
