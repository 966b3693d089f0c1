"""The store's servers have host names, and the machine has two name servers. The first falls silent, so each look-up takes Linux's default 5 s,
and then succeeds. A worker dies, and is started again.
Right: the job saves again within 45 s, and `kahn status` answers. Other programs reach the same servers by name meanwhile.
The control has the same kill, with both name servers up. The script needs root, and namespaces of its own."""

import ctypes
import socket
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

from _health import CONTROL, Site, conclude, network, until

from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.processes import end
from _harness.waits import comes_true

CLONE_NEWNS, SERVERS, silent = 0x20000, ["127.0.0.2", "127.0.0.3"], set()


def serve_names(address, server):
    """Every name is 127.0.0.1."""
    while True:
        query, asker = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        answer = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4\x7f\0\0\1" * question.endswith(b"\0\1\0\1")
        head = query[:2] + b"\x81\x80\0\1\0" + bytes([bool(answer)]) + bytes(4)
        if address not in silent:
            server.sendto(head + question + answer, asker)


assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
with Site() as site:
    (site.dir / "resolv.conf").write_text("".join(f"nameserver {address}\n" for address in SERVERS))
    subprocess.run(["mount", "--bind", site.dir / "resolv.conf", "/etc/resolv.conf"], check=True)
    for address in SERVERS:
        server = socket.socket(type=socket.SOCK_DGRAM)
        server.bind((address, 53))
        threading.Thread(target=serve_names, args=(address, server), daemon=True).start()
    etcd, minio = Etcd(site).start(), Minio(site).start()
    site.store, site.env["AWS_ENDPOINT_URL"] = "s3://kahn/array", f"http://s3.array.test:{minio.port}"
    site.env["XDG_STATE_HOME"] = str(site.dir / "state")
    site.call("init", "--etcd", f"http://etcd.array.test:{etcd.port}", "--trusted-network")
    worker = site.launch_worker()
    processes = {"clock": {"kind": "count", "rate": 10, "size": 1000}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("night", processes, ["clock>out"])))
    until(lambda: site.saved("night"), 30, "output")

    silent.update([] if CONTROL else SERVERS[:1])
    began, opener = time.time(), urllib.request.build_opener(urllib.request.ProxyHandler({}))
    assert opener.open(f"http://s3.array.test:{minio.port}/minio/health/live", timeout=30).status == 200
    print(f"Python reaches S3 by name in {time.time() - began:.1f} s")
    end(worker)
    stored = lambda: set(minio.keys("array/objects/jobs/"))
    time.sleep(1)
    before, worker = stored(), site.launch_worker()
    saves = comes_true(lambda: stored() - before, 45, 1)
    status = site.call("status", "night", check=False, may_time_out=True, timeout=45)
    print("the worker says:", *Path(worker.log).read_text().strip().splitlines()[-1:])
conclude(
    not saves or status.returncode,
    f"with one name server of two down, the job saves: {bool(saves)}; `status` exits {status.returncode}: {''.join(status.said.splitlines()[-1:])[-160:]}",
    "a slow look-up only costs time",
)
