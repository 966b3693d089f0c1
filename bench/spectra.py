#!/usr/bin/env python3
"""Measures what workers spend on a byte of packets in each format, by turns. `samples` is VDIF of one channel.

Every input sends as many bytes a second in each. Build the sender with `cargo build --release -p kahn-spectra --examples`.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import subprocess
import time
from collections import Counter
from pathlib import Path

from cluster import KAHN, Cluster, cluster, cpu_model

BOARDS = Path(KAHN).parent / "examples/boards"
BOARD_INPUTS = {"samples": 1, "vdif": 1, "spead": 2, "snap2": 64}
PORT = 7400


def write_array(site: Cluster, format: str, options: argparse.Namespace, sync: int) -> tuple[int, float]:
    """Returns the channels of a packet's stream, and its spectra a second."""
    channels = {"samples": 1, "vdif": 32}.get(format, options.channels)
    width = options.rate / channels / (1 if format == "snap2" else 2)
    keys = {
        "samples": f"sample_rate = {width}",
        "vdif": "bits = 8",
        "spead": f"bits = 8\nsync_time = {sync}\nheap = [{channels}, 256]\nsamples_between_spectra = 1",
        "snap2": "bits = 4",
    }[format]
    if format != "samples":
        keys = f'channels = {channels}\n[spectra]\nformat = "{format}"\nchannel_width = {width}\n{keys}'

    def input_of(number: int) -> str:
        listener = f"127.0.0.1:{PORT + number // BOARD_INPUTS[format] % options.listeners}"
        return f'{{ kind = "live", sender = "127.0.0.1", listeners = ["{listener}"] }}'

    antennas = ",\n".join(
        f"{{ position = [{n % 19 * 9}, {n // 19 * 9}, 0], input = [{input_of(2 * n)}, {input_of(2 * n + 1)}] }}"
        for n in range(options.antennas)
    )
    (site.folder / "array.toml").write_text(
        "latitude = 37\nlongitude = -118\ncentre_frequency = 60e6\npolarisations = 2\npacket_inputs = 32\n"
        f"beams = [{{ ra = 0, dec = 89 }}]\nantennas = [{antennas}]\n{keys}\n"
    )
    return channels, width


def nanoseconds(site: Cluster) -> Counter[str]:
    """What the workers' threads have run, by name."""
    used = Counter[str]()
    for task in (task for worker in site.workers for task in Path(f"/proc/{worker.pid}/task").iterdir()):
        with contextlib.suppress(OSError):
            used[(task / "comm").read_text().strip()] += int((task / "schedstat").read_text().split()[0])
    return used


def measure(format: str, options: argparse.Namespace) -> str:
    addresses, sync = [f"127.0.0.1:{PORT + n}" for n in range(options.workers)], int(time.time())
    with cluster(0, options.threads, options.memory) as site, contextlib.ExitStack() as stack:
        for number, address in enumerate(addresses):
            disk = ["--disk", str(site.folder / f"disk{number}"), "--disk-size", options.disk_size]
            site.flags = ["--listen", address, *disk, "--antenna-memory", "1GiB"]
            site.start_worker()
        time.sleep(3)
        shape = write_array(site, format, options, sync)
        site.call("map", "--array", site.folder / "array.toml")
        line = [BOARDS, format, 2 * options.antennas, *shape, sync, *addresses[: options.listeners]]
        stack.callback(stack.enter_context(subprocess.Popen(list(map(str, line)))).kill)
        time.sleep(4)
        if options.observe:
            site.call(
                "observe", "--array", site.folder / "array.toml", "--submit", "--seconds", options.seconds
            )
        before, began = nanoseconds(site), time.time()
        site.wait("observation") if options.observe else time.sleep(options.seconds)
        used, seconds = nanoseconds(site) - before, time.time() - began
        each = 2 * options.antennas * options.rate * seconds
        said = f"{format:8} listening {used['listen'] / each:.3f} ns a byte, all {used.total() / each:.3f}"
        if options.observe:
            status = site.status("observation")
            gaps = sum(source["gap_bytes"] for source in status["live_sources"].values())
            late = status["stopped_at"] - status["antennas_start"] - options.seconds
            said += f"; {status['state']} {late:.1f} s after its sky, with {gaps} bytes of gaps"
            said += json.dumps(status["disks"].get("refused", ""))
        return said


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("formats", nargs="*", default=list(BOARD_INPUTS))
    parser.add_argument("--antennas", type=int, default=32, help="of two polarisations")
    parser.add_argument("--channels", type=int, default=192)
    parser.add_argument("--rate", type=int, default=4_608_000, help="an input's bytes a second")
    parser.add_argument("--workers", type=int, default=3)
    parser.add_argument("--listeners", type=int, default=1, help="how many of them share the packets")
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--memory", default="3GiB")
    parser.add_argument("--disk-size", default="1500MiB")
    parser.add_argument("--seconds", type=float, default=6)
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--observe", action="store_true", help="run a night too")
    options = parser.parse_args()
    print(cpu_model())
    for format in options.formats * options.turns:
        print(measure(format, options), flush=True)


if __name__ == "__main__":
    main()
