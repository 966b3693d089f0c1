"""The worker that runs a `write_file` is cut off from etcd and the other workers, but not from the file. It is replaced,
and the job is stopped. Right: once `kahn stop` has returned, the file does not change. Needs root, etcd and nft."""

import os
import subprocess
import sys
import time
from pathlib import Path

from _clients import Site, conclude, until

CLIENT, PEER = "http://127.0.0.1:2379", "http://127.0.0.1:2380"
FIRST_GROUP, FIRST_PORT = 4000, 7400

if sys.argv[1:] != ["inside"]:
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "inside"])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def nft(rules):
    subprocess.run(["nft", rules], check=True)


def has_open(worker, path):
    return any(os.path.realpath(link) == str(path) for link in Path(f"/proc/{worker.pid}/fd").iterdir())


def trial(cuts):
    with Site() as site:
        urls = ["--listen-client-urls", CLIENT, "--advertise-client-urls", CLIENT, "--listen-peer-urls", PEER]
        site.start("--data-dir", "etcd", *urls, program="etcd")
        until(lambda: site.kahn("init", "--etcd", CLIENT).returncode == 0)
        workers, path = [], site.dir.resolve() / "values.bin"
        for n in range(3):
            # Its group tells its packets from the others'.
            line = [site.binary, "worker", "--listen", f"127.0.0.1:{FIRST_PORT + n}", "--allow-programs"]
            group = ["--regid", FIRST_GROUP + n, "--keep-groups"]
            workers.append(site.start(*group, *line, "--threads", 1, "--memory", "256MiB", program="setpriv"))
            until(lambda: len(site.listed()) == len(workers))
        processes = {
            "numbers": {"kind": "count", "rate": 1000, "group": "all"},
            "out": {"kind": "write_file", "path": str(path), "group": "all"},
        }
        site.must("submit", site.network("job", processes))
        until(lambda: path.exists() and path.stat().st_size > 8000)
        (n,) = (n for n, worker in enumerate(workers) if has_open(worker, path))
        nft("add table ip cut; add chain ip cut out { type filter hook output priority 0; }")
        if cuts:
            nft(f"add rule ip cut out meta skgid {FIRST_GROUP + n} drop")
            nft(f"add rule ip cut out tcp dport {FIRST_PORT + n} drop")
        else:
            workers[n].kill()
        until(lambda: any(has_open(worker, path) for worker in workers if worker is not workers[n]))
        time.sleep(1)
        site.must("stop", "job")
        stopped = path.read_bytes()
        time.sleep(8)
        later = path.read_bytes()
        nft("delete table ip cut")
        text = (
            f"the file had {len(stopped) // 8} values when the job finished, and {len(later) // 8} after 8 s"
        )
        print(
            f"{'cut off' if cuts else 'killed'} (worker {n}): {text}; {later.count(bytes(64))} runs of zeros"
        )
        return text if later != stopped else None


assert not trial(cuts=False), "the control failed"
conclude(trial(cuts=True), "the finished file did not change")
