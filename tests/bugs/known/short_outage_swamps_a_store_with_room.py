"""Four workers save 2 MB/s through a link to their bucket that carries 3 MB/s. For 10 s it refuses everything.
Right: every sink saves again within 5 s and goes on, nothing is rolled back, and the job catches up with nine in ten of the bytes sent saved."""

from _known import *

WORKERS, NEED, LINK, OUTAGE, LIMIT = 4, 2e6, 3e6, 10, 60

with Site() as site:
    store, minio = bucket(site)
    link = Proxy(minio.port, rate=LINK, buffers=False)
    site.workers(store, WORKERS, env={"AWS_ENDPOINT_URL": link.url})
    until(lambda: len(members(site, store)) == WORKERS, 60, "the workers join")
    source = {"kind": "count", "size": 8192, "rate": NEED / 8192 / WORKERS}
    processes = {f"source{n}": source | {"group": f"g{n}"} for n in range(WORKERS)}
    processes |= {f"out{n}": {"kind": "sink", "group": f"g{n}"} for n in range(WORKERS)}
    network = site.network("j", processes, [(f"source{n}", f"out{n}") for n in range(WORKERS)])
    site.kahn(store, "submit", network, "--no-balancing", "--workers", WORKERS)
    until(lambda: total(site.status(store, "j")) > 2 * NEED, 30, "output")
    began = time.time() - total(site.status(store, "j")) / NEED

    link.refuses = lambda _: True
    time.sleep(OUTAGE)
    saved, sent = total(site.status(store, "j")), link.sent
    link.refuses, repaired = lambda _: False, time.time()
    grown, still, lag = {}, 0, OUTAGE
    while lag > 2 and time.time() < repaired + LIMIT:
        status, now = site.status(store, "j"), time.time()
        for name, sink in status["sinks"].items():
            still = max(still, now - grown.setdefault((name, sink["saved_bytes"]), now))
        lag = now - began - total(status) / NEED
        useful = (total(status) - saved) / max(1, link.sent - sent)
        time.sleep(0.3)
    failures = [event["cause"] for event in events(site, store, "j") if event["event"] == "failure"]
    figures = f"{lag:.0f} s behind after {now - repaired:.0f} s; a sink stood still for {still:.1f} s; {useful:.0%} of the bytes were saved; rollbacks: {failures}"
verdict((lag > 2 or still > 5 or useful < 0.9 or failures) and figures, figures)
