"""A short job reads a file, and `kahn wait` exits 0. The file is deleted, since its output is saved, and the workers are stopped.
Then only etcd is lost, and its snapshot is put back.

docs/backups.md: "The copy has all that a command or `feed --acks` has acknowledged. A running job repeats its last few seconds."
Right: the finished job's output is there. With --control the command is `kahn run`, which exits as `wait` does."""

import signal
import sys

from _harness.etcd import Etcd
from _harness.networks import network
from _harness.processes import end
from _harness.site import Site
from _harness.verdicts import verdict

LINES = b"a line\n" * 1000

with Site() as site:
    etcd, file = Etcd(site).start(), site.dir / "lines.txt"
    processes = {"lines": {"kind": "read_lines", "path": str(file), "lines": 100}, "out": {"kind": "sink"}}
    path = site.network_file(network("job", processes, ["lines>out"]))
    # On a busy machine the job may last until a checkpoint, whose deletion has the log copied.
    for attempt in range(5):
        site.store = site.dir / f"store-{attempt}"
        site.call("init", "--etcd", etcd.url)
        etcd.save()
        file.write_bytes(LINES)
        if "--control" in sys.argv:
            site.call("run", path, "--threads", 1)
        else:
            worker = site.launch_worker("--allow-programs")
            site.await_workers(1)
            site.call("submit", path)
            site.call("wait", "job")
            end(worker, how=signal.SIGTERM)
        assert site.call("cat", "job", "out").stdout == LINES
        file.unlink()

        etcd.restore()
        site.call("init", "--restored", "--take-over")
        worker = site.launch_worker("--allow-programs")
        waited = site.call("wait", "job", check=False, timeout=20, may_time_out=True)
        end(worker)
        if (saved := site.call("cat", "job", "out").stdout) != LINES:
            verdict(f"{len(saved)} of {len(LINES)} bytes are left, and `wait` says: {waited.said}", None)
    verdict(None, "the output is there")
