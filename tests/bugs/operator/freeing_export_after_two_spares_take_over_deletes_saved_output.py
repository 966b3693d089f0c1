"""A paced job runs on four workers, with spares. A rack of two dies, and two spares take over. One of them is held up for under a
second, just as an object that it shares with the other is put, and `export --free` runs meanwhile.
Right: the archive ends up with every byte of every sink. With --control the export runs just afterwards."""

from _ops import *

STORE, SEATS, RATE, SECONDS, SIZE = "s3://kahn/night", 4, 200, 10, 64
TOKENS = RATE * SECONDS


def trial(site, minio, etcd, number):
    store, archive = f"{STORE}{number}", site.dir / f"archive{number}"
    site.kahn(store, "init", "--etcd", etcd.url)
    armed, shared, slow, moving = threading.Event(), threading.Event(), [], set()

    def before(method, path, body):
        if method == "PUT" and "/output/" in path and armed.is_set():  # noqa: SIM102
            # Each token says whose it is.
            if moving <= {body[at + 7] for at in range(0, len(body), SIZE)}:
                armed.clear()
                slow[0].send_signal(signal.SIGSTOP)
                shared.set()

    env = {"AWS_ENDPOINT_URL": BodyProxy(minio, before).url}

    def start(rack):
        listen = f"127.0.0.1:{free_port()}"
        worker = site.workers(store, 1, "--domain", rack, "--listen", listen, env=env)[0]
        worker.address = listen
        return worker

    workers = [start("z")]
    site.await_workers(1, "--store", store)
    workers += [start(rack) for rack in "aabb"]
    site.await_workers(5, "--store", store)
    processes, channels = {}, []
    for n in range(SEATS):
        source = {"kind": "count", "start": n << 56, "tokens": TOKENS, "size": SIZE, "rate": RATE}
        processes |= {f"in{n}": source | {"group": f"g{n}"}, f"out{n}": {"kind": "sink", "group": f"g{n}"}}
        channels.append(f"in{n}>out{n}")
    site.kahn(store, "submit", site.network("night", processes, channels), "--workers", SEATS)
    until(lambda: site.saved(store, "night", "out0") > 0, 30, "the job starts")
    workers += [start("d"), start("d")]
    site.await_workers(7, "--store", store)
    until(lambda: site.saved(store, "night", "out0") > 4 * RATE * SIZE, 30, "the job has floors")
    listed = json.loads(site.kahn(store, "workers", "--json").stdout)["workers"]
    # The rack that does not gather the others' objects dies.
    gatherer = next(it["address"] for it in listed if it["is_gatherer"])
    rack = workers[3:5] if gatherer in (workers[1].address, workers[2].address) else workers[1:3]
    slow.append(workers[-1])
    for n in range(SEATS):
        waits = site.kahn(store, "why", "night", f"out{n}", "--json").stdout.decode()
        moving |= {n for worker in rack if f'"{worker.address}"' in waits}
    export = lambda **more: site.kahn(store, "export", "night", archive, "--free", **more)
    export()
    site.kill(*rack)
    # The dead workers' last object may still be on its way.
    time.sleep(0.01)
    armed.set()
    if len(moving) != 2 or not shared.wait(5):
        armed.clear()
        print("the spares shared no object", moving)
        slow[0].send_signal(signal.SIGCONT)
        site.kill(*workers)
        return None
    began = time.monotonic()
    time.sleep(0.2)
    if not CONTROL:
        export()
    time.sleep(max(0, began + 0.6 - time.monotonic()))
    slow[0].send_signal(signal.SIGCONT)
    print(f"the spare was held up for {time.monotonic() - began:.1f} s")
    if CONTROL:
        time.sleep(0.3)
        export()
    site.kahn(store, "wait", "night")
    status = site.status(store, "night")
    if any(slow[0].address in event.get("lost", []) for event in site.events(store, "night")):
        print("it was held up for so long that it was replaced")
        site.kill(*workers)
        return None
    assert all(sink["saved_bytes"] == TOKENS * SIZE for sink in status["sinks"].values())
    site.kill(*workers)
    # A bucket is asked for a missing object for over two minutes.
    last = export(check=False, timeout=int(os.environ.get("PATIENCE", 20)))
    lengths = [(archive / f"out{n}.bin").stat().st_size for n in range(SEATS)]
    is_whole = all(
        (archive / f"out{n}.bin").read_bytes() == counted(TOKENS, SIZE, n << 56) for n in range(SEATS)
    )
    return (
        ""
        if is_whole
        else (
            f"the job finished with {TOKENS * SIZE} bytes saved in each sink, but the export ends with {last.returncode}, "
            f"and the archive has {lengths}: {last.said}"
        )
    )


with Site() as site:
    minio, etcd = Minio(site).start(), Etcd(site).start()
    outcomes = (trial(site, minio, etcd, number) for number in range(4))
    wrong = next((outcome for outcome in outcomes if outcome is not None), "")
    verdict(wrong, "the archive has all of the saved output")
