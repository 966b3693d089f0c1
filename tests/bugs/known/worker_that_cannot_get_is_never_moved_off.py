"""One worker's path to the bucket resets every download of a job's objects, as one that drops large packets towards it
would, and passes puts. Two healthy spares are idle.
Right: the fed job saves again within 60 s, as it does if that path refuses everything.
The control is that it saves all once the path is repaired."""

from _known import *

LIMIT, PATIENCE, PART = 60, 240, 1 << 20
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
    victim = until(lambda: site.status(store, "j")["workers"], PATIENCE, "the job is placed", 0.3)[0]
    proxies[victim].refuses = is_download
    feed(PART)
    end = time.time() + LIMIT
    while total(status := site.status(store, "j")) == PART and time.time() < end:
        time.sleep(1)
    print(f"the job is {status['state']}, {'not ' * (victim in status['workers'])}moved: {status['cause']}")
    proxies[victim].refuses = lambda head: False
    until(lambda: site.saved(store, "j") == 2 * PART, PATIENCE, "the control fails", 0.3)
verdict(
    total(status) == PART and f"the job saved nothing for {LIMIT} s beside healthy spares",
    "the job saved again",
)
