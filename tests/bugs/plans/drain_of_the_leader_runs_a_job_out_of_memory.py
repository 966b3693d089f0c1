"""A job runs on two small workers. A large, idle one leads, and is drained. There is no fault.

Trigger: neither small worker has the memory to lead a network of this size. With --control the network is smaller.

Right: `drain` exits 1 and changes nothing, or the job goes on.
"""

from _plans import CONTROL, Cluster, chains

from _harness.verdicts import conclude
from _harness.waits import until

with Cluster() as cluster:
    cluster.start(1, "2GiB")
    leader = cluster.leader()
    cluster.start(2, "128MiB")
    cluster.submit(chains(6000 if CONTROL else 27000, "j"), "--workers", 2)
    until(lambda: cluster.saved("j"), 120, "the job runs")
    assert cluster.leader() == leader and leader not in cluster.status("j")["workers"]
    drain = cluster.call("drain", leader, check=False)
    before = cluster.saved("j")
    has_stopped = lambda: cluster.status("j")["state"] == "out_of_memory"
    until(lambda: has_stopped() or cluster.saved("j") > before + 160, 120, "the job goes on or stops", 0.5)
    status = cluster.status("j")
seen = f"`drain` exited {drain.returncode}, and the job is {status['state']}: {status['cause']}"
conclude(status["state"] != "running", seen, seen)
