"""All workers are killed while nobody looks at `kahn watch`; the page and the metrics are opened 40 s later.
Right: like `status`, they say that the job is stopped, since no leader has written for over 10 s. A second server that is polled throughout is the control."""

import time

from _guards import Cluster, conclude

with Cluster() as c:
    worker = c.worker()
    c.submit(
        "night", {"numbers": {"kind": "count", "rate": 100}, "out": {"kind": "sink"}}, [("numbers", "out")]
    )
    c.watch()
    idle = c.port
    c.watch()
    time.sleep(5)
    c.workers[worker].kill()
    died = time.time()
    while time.time() < died + 40:
        control = c.metric_verdict("night")
        time.sleep(2)
    print("status:", c.status("night")["verdict"], "; polled server:", control)
    assert control == "stopped"
    c.port, wrong = idle, []
    for _ in range(14):
        job = c.page("night")["job"]
        if "healthy" in (job["verdict"]["health"], c.metric_verdict("night")):
            wrong.append(round(time.time() - died))
        time.sleep(1)
    print("the idle server said `healthy` at these seconds after the last worker died:", wrong)
conclude(
    wrong,
    f"a job with no worker for {wrong and wrong[-1]} s is shown as running and healthy",
    "a dead cluster is shown as stopped at the first look",
)
