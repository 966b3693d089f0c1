"""Every worker is killed for 12 s. Right: from then until the job's failure is logged, its status has a cause."""

from _leads_store import *

with Site() as site:
    workers = [site.worker(), site.worker()]
    processes = {"src": {"kind": "count", "rate": 100, "group": "a"}, "out": {"kind": "sink", "group": "b"}}
    until(lambda: site.kahn("workers", check=False).returncode == 0, "there is a leader")
    site.kahn("submit", site.network(processes, ["src>out"]), "--workers", 2)
    until(site.saved, "it saves")
    site.kill(*workers)
    killed = time.time()
    time.sleep(12)
    site.worker()
    silent = []
    while True:
        asked, status = time.time(), site.status()
        if any(event.get("cause") and event["time"] > killed for event in site.events()):
            break
        silent += [] if status["cause"] else [asked - killed]
        assert asked < killed + 60, "no event says what happened"
        time.sleep(0.1)
# The new leader's first record says that it leads, and only its next can say why the job waits.
is_hidden = silent and silent[-1] - silent[0] > 1.5
verdict([is_hidden and f"it had no cause from {silent[0]:.1f} to {silent[-1]:.1f} s"], "it kept a cause")
