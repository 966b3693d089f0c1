"""S3 is away for 34 s while `stop` waits for a job's live input to be used. The job finishes with exit 0, without the rest of that input.

input (live) -> split (fork) -> late (slice, skips 300) -> pair (zip, 150 of each) -> out
                             ----------------------------> pair
                           index (count, one in 3 s) ----> pair

`pair`, `index` and `out` are on one worker. The rest are on another, with a branch that saves 8 MB/s. A third worker has a small branch.
No worker fails, no link is cut, and etcd stays up. The outage begins just after a checkpoint has.

Right: `out` has all 18 tokens that the acknowledged input gives. With --control S3 is away for 12 s."""

from _leads import *

from _harness.minio import Minio

ROUNDS, EACH, SKIP, OUTAGE = 18, 150, 300, 12 if CONTROL else 34
PROCESSES = {
    "input": {"kind": "live", "size": 128, "group": "near"},
    "split": {"kind": "fork", "group": "near"},
    "late": {"kind": "slice", "skip": SKIP, "group": "near"},
    "table": {"kind": "count", "size": 8192, "rate": 1000, "tokens": 16_000, "group": "near"},
    "archive": {"kind": "sink", "group": "near"},
    "index": {"kind": "count", "rate": 1 / 3, "group": "far"},
    "pair": {"kind": "zip", "counts": [EACH, EACH, 1], "group": "far"},
    "out": {"kind": "sink", "group": "far"},
    "tick": {"kind": "count", "rate": 1, "tokens": 30, "group": "third"},
    "ticks": {"kind": "sink", "group": "third"},
}
CHANNELS = [
    ("input>split", {"capacity": 128}),
    "split.0>late",
    "late>pair.0",
    ("split.1>pair.1", {"capacity": 64 << 10}),
]
CHANNELS += ["index>pair.2", "pair>out", "table>archive", "tick>ticks"]

with Cluster() as site:
    etcd, minio = Etcd(site).start(), Minio(site).start()
    site.store = "s3://kahn/site"
    site.call("init", "--etcd", etcd.url)
    site.submit("job", PROCESSES, CHANNELS, "--workers", 3)
    site.call("feed", "job", "input", "--keep-open", input=bytes(128 * (SKIP + ROUNDS * EACH)))
    site.start(3, memory="64MiB")
    until(lambda: site.saved("job"), 30, "the job saves")
    stop = site.launch(KAHN, "stop", "job")
    until(lambda: site.status("job")["live_sources"]["input"]["ended"], 20, "the stop is recorded")
    origin = site.status("job")["origin"]
    time.sleep(2)
    # The store's files are looked at only to time the outage: each checkpoint begins a folder.
    folders = lambda: set(minio.data.glob("kahn/site/objects/jobs/*/output/*"))
    for _ in range(6):
        seen = folders()
        comes_true(lambda: folders() - seen, 4, 0.01)
        if 0.1 < (time.time() - origin) % 3 < 1.6:
            break
    minio.child.send_signal(signal.SIGSTOP)
    print(f"S3 is away from {time.time() - origin:.1f} s")
    time.sleep(OUTAGE)
    minio.child.send_signal(signal.SIGCONT)
    code, status = stop.wait(80), site.status("job")
    site.show("job")
    print("the journal:", status["live_sources"]["input"])
    saved = status["sinks"]["out"]["saved_bytes"] // 8
    conclude(
        saved != ROUNDS,
        f"`stop` exited {code} and the job is {status['state']}, with {saved} of the {ROUNDS} tokens that its acknowledged input gives",
        "all the acknowledged input was used",
    )
