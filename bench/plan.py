"""Sets `kahn observe --plan` beside what live nights of three unlike shapes then use.

It counts all bytes on the loopback interface, so give it one of its own:

unshare --net sh -c 'ip link set lo up; python bench/plan.py SCRATCH [--shape NAME]'
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

KAHN = os.environ.get("KAHN", "target/release/kahn")

SHAPES = {
    "usual": (4, 12, "integration_seconds = 2", 2),
    "fine": (3, 3, "channels = 1024\npolarisations = 2\nintegration_seconds = 2.5", 1),
    "many": (5, 90, "sample_rate = 250000\nchannels = 64\nintegration_seconds = 4", 6),
}
"""Workers, antennas, the rest of the array file, and beams."""

DISK_BYTES = 1_400_000_000
SETTLING_SECONDS, MEASURED_SECONDS = 22, 20


def array_file(antennas: int, rest: str, beams: int) -> str:
    positions = ", ".join(f"{{ position = [{7 * (n % 9)}, {n * n % 61}, 0] }}" for n in range(antennas))
    pointings = ", ".join(f"{{ ra = {60 + 3 * n}, dec = -20 }}" for n in range(beams))
    return (
        f"latitude = -26.7\nlongitude = 116.67\nstart = 2024-01-05T14:00:00Z\ncentre_frequency = 150e6\n{rest}\n"
        f"sources = [{{ ra = 70, dec = -30, flux = 0.2 }}]\nbeams = [{pointings}]\nantennas = [{positions}]\n"
    )


def output(*words: object) -> Any:
    return json.loads(subprocess.check_output([KAHN, *map(str, words), "--json"]))


def counters(workers: list[subprocess.Popen[bytes]]) -> dict[str, float]:
    status = output("status", "observation")
    ticks = [Path(f"/proc/{it.pid}/stat").read_text().split()[13:15] for it in workers]
    return {
        "seconds": time.monotonic(),
        "cores": sum(int(part) for own in ticks for part in own) / os.sysconf("SC_CLK_TCK"),
        "network_bytes_per_second": sum(
            int(it.split()[1]) for it in Path("/proc/net/dev").read_text().splitlines() if "lo:" in it
        ),
        "disk_seconds": time.time() - (status["disks"]["held_from"] or 0),
    }


def measure(folder: Path, count: int, antennas: int, rest: str, beams: int) -> None:
    (array := folder / "array.toml").write_text(array_file(antennas, rest, beams))
    os.environ |= {"KAHN_STORE": str(folder / "store"), "KAHN_NO_SHARED_MEMORY": "1"}
    sky = ["observe", "--live", f"--array={array}", f"--seconds={SETTLING_SECONDS + MEASURED_SECONDS + 2}"]
    plan = output(*sky, "--plan", "--threads=1", f"--workers={count}", f"--disk-size={DISK_BYTES}")
    with ExitStack() as stack:

        def start(*words: object) -> subprocess.Popen[bytes]:
            process = stack.enter_context(subprocess.Popen([KAHN, *map(str, words)]))
            stack.callback(process.kill)
            return process

        start("init").wait()
        flags = ["--threads=1", f"--disk-size={DISK_BYTES}", f"--memory={plan['memory_bytes']}"]
        workers = [
            start("worker", f"--listen=127.0.0.1:{16000 + n}", f"--disk={folder}/{n}", *flags)
            for n in range(count)
        ]
        while len(output("workers")["workers"]) < count:
            time.sleep(0.2)
        subprocess.run(
            [KAHN, "map", f"--array={array}", "--senders=127.0.0.1", "--spares=0"],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        start(*sky, "--send=127.0.0.1")
        start(*sky, "--submit", f"--workers={count}").wait()
        time.sleep(3 + SETTLING_SECONDS)
        before = counters(workers)
        time.sleep(MEASURED_SECONDS)
        after = counters(workers)
        start("wait", "observation").wait()
        peaks = [
            int(Path(f"/proc/{it.pid}/status").read_text().partition("VmHWM:")[2].split()[0]) << 10
            for it in workers
        ]
        status = output("status", "observation")
    seconds = after["seconds"] - before["seconds"]
    used = {name: (after[name] - before[name]) / seconds for name in ("cores", "network_bytes_per_second")}
    saved = sum(sink["saved_bytes"] for name, sink in status["sinks"].items() if not name.startswith("dump_"))
    used |= {
        "resident_bytes": max(peaks),
        "disk_seconds": after["disk_seconds"],
        "stored_bytes_per_hour": saved / (SETTLING_SECONDS + MEASURED_SECONDS + 2) * 3600,
    }
    for name, value in used.items():
        print(f"  {name:26}{plan[name]:12.4g} planned{value:12.4g} used{plan[name] / value:8.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scratch", help="a directory with 5 GB free")
    parser.add_argument("--shape", choices=SHAPES, action="append")
    arguments = parser.parse_args()
    for name in arguments.shape or SHAPES:
        print(name, flush=True)
        with tempfile.TemporaryDirectory(dir=arguments.scratch) as folder:
            measure(Path(folder), *SHAPES[name])


if __name__ == "__main__":
    main()
