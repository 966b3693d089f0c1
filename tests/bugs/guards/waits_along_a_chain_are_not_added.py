"""Each of four filters in a row is slower than the one before, so a backlog grows in front of each.
Right: once the output is well over 10 s late, the job is not `healthy`, though no one queue holds 10 s."""

import itertools
import time

from _guards import Cluster, conclude

with Cluster() as c:
    c.worker("--allow-programs", threads=8, memory="2GiB")
    processes = {"clock": {"kind": "count", "rate": 4}}
    for name, seconds in zip("abcd", [0.32, 0.42, 0.55, 0.72]):
        processes[name] = {"kind": "command", "command": ["sh", "-c", f"sleep {seconds}; cat"], "size": 64}
    processes["out"] = {"kind": "sink"}
    c.submit("night", processes, list(itertools.pairwise(processes)))
    time.sleep(22)
    status = c.status("night")
    late = time.time() - status["origin"] - status["sinks"]["out"]["saved_bytes"] / 32
    print(f"output is {late:.0f} s late; {status['verdict']}")
conclude(
    status["verdict"]["health"] == "healthy", f"it is `healthy`, {late:.0f} s late", "its lateness is told"
)
