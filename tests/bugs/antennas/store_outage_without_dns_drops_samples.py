"""The store's servers have host names. For 35 s the rack with etcd, MinIO and the two name servers is out of reach.

The antennas, the workers and their disks are well, so every frame must be saved once the store is back.
Control: the same outage, but names are still resolved. The script needs root, and a network namespace of its own.
"""

import ctypes
import functools
import operator
import threading

from _nights import *

from _harness.etcd import Etcd
from _harness.minio import Minio

OUTAGE, SECONDS = 35, 41
CLONE_NEWNS = 0x20000


def serve_names(server):
    """Every name is 127.0.0.1."""
    while True:
        query, asker = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        is_ipv4 = question[-4:-2] == b"\0\1"
        answer = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4\x7f\0\0\1" * is_ipv4
        server.sendto(query[:2] + b"\x81\x80\0\1\0" + bytes([is_ipv4]) + bytes(4) + question + answer, asker)


require(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "no mount namespace")
shell("mount --make-rprivate /")
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("127.0.0.1", 53))
threading.Thread(target=serve_names, args=(server,), daemon=True).start()

with Cluster(3, rate=8 * RATE) as cluster:
    (cluster.dir / "resolv.conf").write_text("nameserver 127.0.0.1\nnameserver 127.0.0.2\n")
    shell(f"mount --bind {cluster.dir}/resolv.conf /etc/resolv.conf")
    etcd, minio = Etcd(cluster).start(), Minio(cluster).start()
    cluster.store = "s3://kahn/array"
    cluster.env["AWS_ENDPOINT_URL"] = f"http://s3.array.test:{minio.port}"
    members = ",".join(f"http://etcd{n}.array.test:{etcd.port}" for n in range(3))
    cluster.kahn("init", "--trusted-network", "--etcd", members)
    # Memory is to the antennas' rate as 2 GiB is to eight antennas of 5 MB/s.
    cluster.flags = [flags + ["--memory", "256MiB"] for flags in cluster.flags]
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in range(6)})
    start = int(time.time()) + 5
    antennas = cluster.send(routes, start)
    cluster.submit("night", routes, start, SECONDS)

    sleep_until(start + 4)
    rules = f"tcp dport {{ {etcd.port}, {minio.port} }} drop\n" + "udp dport 53 drop\n" * (not IS_CONTROL)
    table = f"table ip outage {{\nchain c {{ type filter hook input priority 0;\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    time.sleep(OUTAGE)
    shell("nft delete table ip outage")

    require(cluster.finishes("night", 90), "the night did not finish")
    require(antennas.worst_delay < 0.15, "the sender was late")
    lost = sum(
        len(functools.reduce(operator.iadd, cluster.judge("night", station, start), [])) for station in routes
    )
    print(*cluster.causes("night")[:3], sep="\n")
    verdict(
        lost and f"{lost} of {SECONDS * FPS * len(routes)} frames that all three listeners heard are zeros",
        "every frame is saved",
    )
