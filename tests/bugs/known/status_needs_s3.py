"""S3 is away during a live night, first silent and then refusing, while etcd and the workers are up. SECONDS may be given.
Right: `status` says so, and how long the disks would last. Afterwards every frame is saved."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "live"))
from _live import FPS, Cluster, Etcd, comes_true, json, signal, time, verdict

from _harness.minio import Minio
from _harness.processes import end

SECONDS = int(sys.argv[1]) if sys.argv[1:] else 0
STATIONS = range(3)


def look(cluster):
    asked = time.time()
    status = json.loads(cluster.kahn("status", "night", "--json", check=False).stdout or "{}")
    left, trouble = status.get("disks", {}).get("seconds_left"), status.get("store_trouble")
    print(f"in {time.time() - asked:.1f} s: {status.get('state')}, {left} s left, {trouble}", flush=True)
    return bool(left and trouble and not status["confirmed"] and status["state"] == "paused")


with Cluster(4, start=False) as cluster:
    cluster.env["XDG_STATE_HOME"] = str(cluster.dir / "state")
    etcd, minio, cluster.store = Etcd(cluster).start(), Minio(cluster).start(), "s3://kahn/store"
    assert comes_true(lambda: cluster.kahn("init", "--etcd", etcd.url, check=False).returncode == 0, 60)
    cluster.start(0, 1, 2, 3)
    cluster.await_workers(4)
    antennas = cluster.antennas(cluster.map(dict.fromkeys(STATIONS), "--lateness", 2))
    start = int(time.time()) + 3
    cluster.submit("night", STATIONS, start)
    assert comes_true(lambda: cluster.status("night")["sinks"] and cluster.saved_seconds("night") > 1, 60)
    key = json.loads(minio.call("GET", "store/kahn-store.json")[1])["credentials"].encode()

    minio.child.send_signal(signal.SIGSTOP)
    back_at, faults = time.time() + SECONDS, []
    faults += ["no status while S3 is silent"] * (not comes_true(lambda: look(cluster), 40))
    end(minio.child)
    faults += ["no status while S3 refuses"] * (not comes_true(lambda: look(cluster), 40))
    print(cluster.kahn("status", "night", check=False).stdout.decode())
    stranger = cluster.launch(cluster.binary, "status", "night", env={"AWS_SECRET_ACCESS_KEY": "another"})
    faults += ["it works without the secret"] * (stranger.wait() == 0)
    notes = [path.read_bytes() for path in (cluster.dir / "state").rglob("*") if path.is_file()]
    faults += ["the cluster's key is on the client's disk"] * any(key in note for note in notes)
    while time.time() < back_at:
        time.sleep(min(60, max(0, back_at - time.time())))
        look(cluster)

    minio.start()
    seconds, repaired = int(time.time()) - start, time.time()
    assert comes_true(lambda: cluster.saved_seconds("night") > seconds, 120), "it does not catch up"
    print(f"{seconds} s of sky were saved {time.time() - repaired:.1f} s after the repair")
    for station in STATIONS:
        count, zeros, wrong = cluster.judge("night", station, start)
        if count < seconds * FPS or zeros or wrong:
            faults.append(f"station {station} has {len(zeros)} gaps and {len(wrong)} wrong frames in {count}")
    faults += ["S3 is still blamed"] * (
        not comes_true(lambda: "store_trouble" not in cluster.status("night"), 20)
    )
verdict("; ".join(faults), "status worked without S3, and no frame was lost")
