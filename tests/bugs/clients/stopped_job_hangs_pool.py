"""Jobs are run from a `multiprocessing.Pool`, and one fails. The parent must get `JobStopped`."""

from _clients import Site, conclude

SCRIPT = """
import multiprocessing
import os
import sys

import kahn


def run(program):
    network = kahn.Network("job")
    network.chain(network.add("numbers", "count", tokens=3), network.add("step", "command", command=[program]),
                  network.add("out", "sink"))
    return kahn.Cluster(f"store-{program}").run(network, workers=1).read("out", "<u8").tolist()


pool = multiprocessing.Pool(1)
try:
    print(pool.map_async(run, [sys.argv[1]]).get(30))
except kahn.JobStopped as error:
    print("JobStopped", error.status.state)
except multiprocessing.TimeoutError:
    print("nothing came in 30 s")
for child in multiprocessing.active_children():
    child.kill()
sys.stdout.flush()
os._exit(0)
"""

with Site() as site:
    script = site.write("sweep.py", SCRIPT)
    assert site.python(script, "cat").stdout.strip() == "[[0, 1, 2]]", "the control failed"
    done = site.python(script, "false")
    print(done.stdout.strip(), *done.stderr.strip().splitlines()[-1:], sep="\n")
conclude(
    done.stdout.strip() != "JobStopped failed" and "the pool hangs, since JobStopped cannot be unpickled",
    "the parent got JobStopped",
)
