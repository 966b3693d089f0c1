"""One worker's path to the bucket resets every put of over 1,400 bytes, and passes smaller ones. A healthy spare is idle.
Right: the job saves again within 60 s, as it does if that path refuses everything."""

from concurrent.futures import ThreadPoolExecutor

from _known import *

LIMIT = 60
is_large = lambda head: (
    head.startswith(b"PUT /") and int(re.search(rb"content-length: (\d+)", head, re.I)[1]) > 1400
)


def trial(site, name, refuses):
    store, minio = bucket(site)
    start = lambda proxy: address(site.workers(store, 1, env={"AWS_ENDPOINT_URL": proxy.url})[0])
    proxies = {}
    for count in range(1, 4):
        proxy = Proxy(minio.port)
        proxies[start(proxy)] = proxy
        until(lambda: len(members(site, store)) == count, 30, "a worker joins")
    processes = {"source": {"kind": "count", "size": 8192, "rate": 100}, "out": {"kind": "sink"}}
    site.kahn(store, "submit", site.network("j", processes, [("source", "out")]), "--workers", 1)
    until(lambda: site.saved(store, "j") > 1 << 20, 30, "output")
    [victim] = site.status(store, "j")["workers"]
    assert not any(w["is_leader"] for w in members(site, store) if w["address"] == victim)
    proxies[victim].refuses, began = refuses, time.time()
    time.sleep(3)
    saved = site.saved(store, "j")
    while total(status := site.status(store, "j")) == saved and time.time() < began + LIMIT:
        time.sleep(0.3)
    print(
        f"{name}: after {time.time() - began:.0f} s the job is {status['state']}, {'not ' * (victim in status['workers'])}moved: {status['cause']}"
    )
    return total(status) > saved


with Site() as a, Site() as b, ThreadPoolExecutor() as pool:
    control, tried = pool.map(
        trial, (a, b), ("all refused", "large puts refused"), (lambda head: True, is_large)
    )
assert control, "the control fails too"
verdict(not tried and f"the job saved nothing for {LIMIT} s beside a healthy spare", "the job saved again")
