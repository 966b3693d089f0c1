"""Two workers are drained in turn, as in a rolling restart. The second `drain` does not return for ten minutes.

The job is in `_burst.py`. The first drain restarts it on one worker, where it replays at the pace of its slow branch. It takes no
checkpoint until that is over, and the second drain waits for one, though a new worker is up.

Right: the second `drain` returns within 45 s. With --control it is the only one."""

from _burst import *

with Cluster() as cluster:
    begin(cluster)
    first, second = cluster.status("job")["workers"]
    if not CONTROL:
        cluster.call("drain", first)
        cluster.workers[first].wait(20)
    cluster.start(1)
    time.sleep(1)
    code, seconds, said = cluster.timed(45, "drain", second)
    cluster.story("job")
    conclude(
        code == "timeout",
        f"`drain` did not return in 45 s: {said}",
        f"`drain` exited {code} in {seconds:.1f} s",
    )
