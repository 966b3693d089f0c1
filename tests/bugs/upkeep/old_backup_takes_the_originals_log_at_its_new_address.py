"""A store with etcd is backed up. Its etcd then gets another address, and the store is told so with `kahn init`. Later the backup is
tried out with `init --restored`, with no `--take-over`. The address in the backup is dead, so it is given the present one.

Right: that exits 2, and the original, which is running, goes on. With --control etcd has kept its address."""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.etcd import Etcd
from _harness.ports import free_port
from _harness.stores import Stores
from _harness.verdicts import verdict
from _harness.waits import until

FIRST, SECOND = b"earlier " * 100, b"later on" * 100

with Stores() as site:
    etcd = Etcd(site).start()
    site.kahn("store", "init", "--etcd", etcd.url)
    processes = {"in": {"kind": "live"}, "out": {"kind": "sink"}}
    site.kahn("store", "submit", site.network("job", processes, ["in>out"]))
    site.kahn("store", "feed", "job", "in", "--keep-open", input=FIRST)
    site.run("cp", "-a", "store", "backup")
    if "--control" not in sys.argv:
        site.kill(etcd.child)
        etcd.url = f"http://127.0.0.1:{free_port()}"
        site.kahn("store", "init", "--etcd", etcd.start().url)

    (worker,) = site.workers("store", 1)
    site.kahn("store", "feed", "job", "in", "--keep-open", "--offset", len(FIRST), input=SECOND)
    until(lambda: site.saved("store", "job") == len(FIRST + SECOND), 30, "the original saves")

    tried = site.kahn("backup", "init", "--restored", "--etcd", etcd.url, check=False)
    print("init exits", tried.returncode, tried.stdout.decode().strip(), tried.said)
    time.sleep(4)
    read = site.kahn("store", "cat", "job", "out", check=False)
    verdict(
        (worker.poll() is not None or read.stdout != FIRST + SECOND)
        and f"the original's worker has exited {worker.poll()}, and `cat` on the original says: {read.said}",
        "the original goes on",
    )
