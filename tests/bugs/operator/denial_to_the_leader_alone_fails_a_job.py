"""After a restart, the S3 server that the leader uses denies a fed job's checkpoints, as one that is healing can. The other
two workers' server gives them. Right: the job goes on, as it did when such a leader handed over after 30 s.
In the control that server refuses them with a 503."""

from concurrent.futures import ThreadPoolExecutor

from _operators import *

INPUT, PATIENCE = os.urandom(80_000), 400
PROCESSES = {"in": {"kind": "live", "size": 8000}, "out": {"kind": "sink"}}
# The leader may not run programs, so the job is never placed on it.
PROCESSES["cat"] = {"kind": "command", "command": ["cat"]}


def trial(name, error):
    store = f"s3://kahn/{name}"
    site.kahn(store, "init", "--etcd", etcd.url)
    site.kahn(store, "submit", site.network(name, PROCESSES, [("in", "cat"), ("cat", "out")]), "--workers", 1)
    workers = site.workers(store, 1, "--allow-programs")
    freed = lambda: site.status(store, name)["live_sources"]["in"]["trimmed"]
    for length in 8000, 16_000:
        site.kahn(store, "feed", name, "in", "--keep-open", input=INPUT[:length])
        until(lambda length=length: freed() == length, 120, "input is freed", 0.5)
    site.kill(*workers)
    site.kahn(store, "feed", name, "in", input=INPUT)

    asked = threading.Event()

    def rule(method, path):
        if method == "GET" and "/checkpoints/" in path.split("?")[0]:
            asked.set()
            return error

    site.workers(store, 1, env={"AWS_ENDPOINT_URL": S3Proxy(minio, rule).url})
    assert asked.wait(60), "the first worker does not lead"
    site.workers(store, 2, "--allow-programs")
    began, done = time.time(), site.kahn(store, "wait", name, check=False, timeout=PATIENCE)
    print(f"{name}: wait gave {done.returncode} after {time.time() - began:.0f} s: {done.said}")
    return done.returncode == 0 and site.kahn(store, "cat", name, "out").stdout == INPUT


with Site() as site, ThreadPoolExecutor() as pool:
    minio, etcd = Minio(site).start(), Etcd(site).start()
    errors = {"control": (503, "ServiceUnavailable"), "denied": (404, "NoSuchKey")}
    control, tried = pool.map(trial, errors, errors.values())
assert control, "the control fails"
verdict(
    not tried and "the job did not go on, though two workers could read its checkpoint", "the job went on"
)
