"""Three workers of `--memory 64MiB` are mapped six antennas of 5 MB/s, and `kahn antenna-sim` sends for 6 s. There is no job.
Right: `kahn map` refuses, or the workers stay under their cap (they may drop frames).
The control is one antenna, which they must hear. It is mapped while they have more memory, since `map` would refuse even that."""

import _live
from _live import *

_live.RATE, CAP = 2_500_000, 64 << 20


def trial(antennas, is_control=False):
    with Cluster(3, start=is_control) as c:
        if is_control:
            c.map(dict.fromkeys(range(antennas)))
            c.kill(0, 1, 2)
        for n, (port, disk) in enumerate(zip(c.ports, c.disks)):
            line = [KAHN, "worker", "--listen", f"127.0.0.1:{port}", "--threads", 1, "--memory", CAP]
            c.spawn([*line, "--disk", disk, "--disk-size", "300MiB"], f"small{n}")
        assert comes_true(lambda: all("listens on" in c.log(f"small{n}") for n in range(3)), 40)
        c.await_workers(3)
        if c.kahn("map", "--array", c.array_file(dict.fromkeys(range(antennas))), check=False).returncode:
            assert not is_control, "the control is refused"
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
        for disk in c.disks if is_control else []:
            assert sum(file.stat().st_size for file in disk.iterdir()) > 15e6, "the control heard too little"
        lines = [
            line
            for worker in c.others
            for line in Path(f"/proc/{worker.pid}/status").read_text().splitlines()
        ]
        peak = max(int(line.split()[1]) << 10 for line in lines if line.startswith("VmHWM"))
        print(f"{antennas} antennas: the highest resident size is {peak >> 20} MiB")
        return peak


assert trial(1, is_control=True) <= CAP, "the control failed"
peak = trial(6)
verdict(
    peak > CAP and f"a worker with --memory 64MiB reached {peak >> 20} MiB",
    "the workers stayed under their cap",
)
