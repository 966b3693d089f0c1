"""Three workers of `--memory 64MiB` are mapped six antennas of 5 MB/s, and `kahn antenna-sim` sends for 6 s. There is no job.
Right: `kahn map` refuses, or the workers stay under their cap (they may drop frames). The control is one antenna."""

import _live
from _live import *

_live.RATE, CAP = 2_500_000, 64 << 20


def trial(antennas):
    with Cluster(3, start=False) as c:
        for n, (port, disk) in enumerate(zip(c.ports, c.disks)):
            c.spawn(
                [
                    KAHN,
                    "worker",
                    "--listen",
                    f"127.0.0.1:{port}",
                    "--threads",
                    1,
                    "--memory",
                    CAP,
                    "--disk",
                    disk,
                    "--disk-size",
                    "300MiB",
                ],
                f"worker{n}",
            )
        c.await_workers(3)
        if c.kahn("map", "--array", c.array_file(dict.fromkeys(range(antennas))), check=False).returncode:
            print(f"{antennas} antennas: the map is refused")
            return 0
        c.kahn(
            "antenna-sim",
            "--to",
            ",".join(f"127.0.0.1:{port}" for port in c.ports),
            "--stations",
            f"0-{antennas - 1}",
            "--seconds",
            6,
            "--loss",
            0.01,
        )
        lines = [
            line
            for worker in c.others
            for line in Path(f"/proc/{worker.pid}/status").read_text().splitlines()
        ]
        peak = max(int(line.split()[1]) << 10 for line in lines if line.startswith("VmHWM"))
        print(f"{antennas} antennas: the highest resident size is {peak >> 20} MiB")
        return peak


assert trial(1) <= CAP, "the control failed"
peak = trial(6)
verdict(
    peak > CAP and f"a worker with --memory 64MiB reached {peak >> 20} MiB",
    "the workers stayed under their cap",
)
