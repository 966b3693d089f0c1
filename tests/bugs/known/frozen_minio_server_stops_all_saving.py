"""A paced job saves to the documented four MinIO servers. One server's process is frozen, for 60 s.

docs/deployment.md: the set-up "survives losing any one", and "Calls go to the other servers". Right: by the end of those 60 s, the job
has saved what it made in their first 20. Control: the server is killed instead.
"""

import signal
import sys

from _minios import make_store, start_servers

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import comes_true, until

TOKEN = 1 << 20

with Site() as site:
    make_store(site, servers := start_servers(site))
    site.launch_worker()
    site.await_workers(1)
    processes = {"n": {"kind": "count", "rate": 1, "size": TOKEN}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("night", processes, ["n>out"])))
    until(lambda: site.saved("night") >= 5 * TOKEN, 60, "the job saves")
    before = site.saved("night") // TOKEN
    servers[3].child.send_signal(signal.SIGKILL if "--control" in sys.argv else signal.SIGSTOP)
    goes_on = comes_true(lambda: site.saved("night") // TOKEN >= before + 20, 60, 1)
    status = site.status("night")
    print(status["state"], status["cause"])
    verdict(
        not goes_on and f"in 60 s the job saved {site.saved('night') // TOKEN - before} s of its output",
        "the job goes on",
    )
