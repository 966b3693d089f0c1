"""Three workers are mapped six antennas of 5 MB/s, and are then restarted with `--memory 64MiB`, for which `map` would have refused.
Right: they stay under their cap, or refuse to start."""

import _live
from _live import *

_live.RATE, CAP = 2_500_000, 64 << 20

with Cluster(3, start=False) as c:

    def start(memory):
        common = ["worker", "--threads", 1, "--memory", memory, "--disk-size", "300MiB"]
        return [
            c.spawn([KAHN, *common, "--listen", f"127.0.0.1:{port}", "--disk", disk], f"worker{port}")
            for port, disk in zip(c.ports, c.disks)
        ]

    large = start("4GiB")
    c.await_workers(3)
    c.map(dict.fromkeys(range(6)), "--lateness", 2)
    assert comes_true(lambda: all("listen to 6" in c.log(f"worker{port}") for port in c.ports), 40)
    for worker in large:
        worker.kill()
        worker.wait()
    small = start(CAP)
    refuses = lambda port: "which its --memory cannot hold" in c.log(f"worker{port}")
    listens = lambda port: c.log(f"worker{port}").count("listen to 6") == 2
    assert comes_true(lambda: all(refuses(port) or listens(port) for port in c.ports), 40)
    to = ",".join(f"127.0.0.1:{port}" for port in c.ports)
    c.kahn("antenna-sim", "--to", to, "--stations", "0-5", "--seconds", 6, "--loss", 0.01)
    statuses = [Path(f"/proc/{it.pid}/status").read_text() for it in small if it.poll() is None]
    peak = max((int(it.split("VmHWM:")[1].split()[0]) << 10 for it in statuses), default=0)
    verdict(peak > CAP and f"a worker with --memory 64MiB reached {peak >> 20} MiB", "the cap holds")
