"""An `--expendable` job is cancelled, and its samples are overwritten. One of their three holders has died for good, and a spare
has taken its place. The job is then submitted again.

docs/nights.md: such a job "loses its samples and fails". Right: it fails, or is refused, within 25 s. Control: no holder dies.
"""

from antennas._nights import *

with Cluster(4, "6MiB") as cluster:
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in range(4)})
    start = int(time.time()) + 4
    cluster.send(routes, start)
    cluster.submit("side", [0], start, 600, "--expendable")
    sleep_until(start + 3)
    cluster.kahn("cancel", "side")
    if not IS_CONTROL:
        cluster.kill(2)
    sleep_until(start + 35)
    again = cluster.submit("side", [0], start, 600, "--expendable", check=False)
    has_ended = again.returncode or comes_true(lambda: cluster.status("side")["state"] == "failed", 25)
    status = cluster.status("side")
    print(status["state"], status["cause"], status["sinks"])
    verdict(not has_ended and f"the job is {status['state']}: {status['cause']}", "the job fails")
