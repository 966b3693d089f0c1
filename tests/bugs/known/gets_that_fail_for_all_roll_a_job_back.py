"""The bucket resets every worker's downloads of a job's objects for 50 s, and takes puts. Two spares are idle.
Right: the fed job waits where it is, since no other worker could do better, and then saves all."""

from _known import *

OUTAGE, PATIENCE, PART = 50, 240, 1 << 20
is_download = lambda head: re.match(rb"GET /[^ ?]*/objects/jobs/", head)

with Site() as site:
    store, minio = bucket(site)
    proxies = {}
    for count in range(1, 4):
        proxy = Proxy(minio.port)
        proxies[address(site.workers(store, 1, env={"AWS_ENDPOINT_URL": proxy.url})[0])] = proxy
        until(lambda count=count: len(members(site, store)) == count, PATIENCE, "a worker joins", 0.3)
    processes = {"source": {"kind": "live", "size": 8192}, "out": {"kind": "sink"}}
    site.kahn(store, "submit", site.network("j", processes, [("source", "out")]), "--workers", 1)
    feed = lambda offset: site.kahn(
        store,
        "feed",
        "j",
        "source",
        "--keep-open",
        "--offset",
        offset,
        input=os.urandom(PART),
        timeout=PATIENCE,
    )
    feed(0)
    until(lambda: site.saved(store, "j") == PART, PATIENCE, "output", 0.3)
    for proxy in proxies.values():
        proxy.refuses = is_download
    feed(PART)
    time.sleep(OUTAGE)
    assert site.saved(store, "j") == PART, "the downloads did not fail"
    for proxy in proxies.values():
        proxy.refuses = lambda head: False
    until(lambda: site.saved(store, "j") == 2 * PART, PATIENCE, "the rest", 0.3)
    failures = [event["cause"] for event in events(site, store, "j") if event["event"] == "failure"]
verdict(failures and f"the job was rolled back: {failures}", "the job waited")
