"""A job is cancelled, and a night reads the same antennas. The disks hold about 45 s. Once the cancelled job's samples have
begun to give way, and the disks are filling again, S3 is silent for 30 s. The workers and etcd are well.

Right: the night has every frame, as the disks have room for all that it keeps. Control: the cancelled job is removed.
"""

from _harness.etcd import Etcd
from _harness.minio import Minio
from antennas._nights import *

OUTAGE, STATIONS = 30, range(4)

with Cluster(3, "24MiB") as cluster:
    etcd, minio = Etcd(cluster).start(), Minio(cluster).start()
    cluster.store = "s3://kahn/night"
    cluster.kahn("init", "--etcd", etcd.url)
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in STATIONS}, "--lateness", 2)
    start = int(time.time()) + 3
    cluster.send(routes, start)
    cluster.submit("old", STATIONS, start)
    cluster.submit("night", STATIONS, start)
    require(comes_true(lambda: cluster.saved("old", "out_0"), 30), "nothing was saved")
    cluster.kahn("cancel", "old")

    def seconds_left():
        return cluster.status("night").get("disks", {}).get("seconds_left", OUTAGE)

    if IS_CONTROL:
        cluster.kahn("rm", "old")
        sleep_until(start + 35)
    else:
        require(comes_true(lambda: any("lost" in it for it in cluster.causes("old")), 60), "nothing gave way")
        time.sleep(2)
        require(comes_true(lambda: seconds_left() < OUTAGE - 3, 60), "the disks did not fill again")
    print(f"at {time.time() - start:.0f} s the disks have room for {seconds_left()} s")
    minio.child.send_signal(signal.SIGSTOP)
    time.sleep(OUTAGE)
    minio.child.send_signal(signal.SIGCONT)

    heard = (time.time() - start + 1) * FPS * FRAME
    require(comes_true(lambda: cluster.saved("night", "out_0") > heard, 60), "the night did not go on")
    zeros, _ = cluster.judge("night", 0, start)
    print(*cluster.causes("night")[:1])
    verdict(zeros and f"the night is zeros at {spans(zeros)}", "the night has every frame")
