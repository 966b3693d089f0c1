"""A `write_file`'s disk hangs in one write, for 25 s. The operator cancels the job, moves the file to another folder, and
mends the job with the new path. A second mend then changes a parameter, and the job is run to its end. Then the write lands.

Right: a mend is refused, or the finished file stays as it is. Control: the file is not moved.
`strace` plays the disk, by holding up the write.
"""

import struct
import sys
import time

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import sleep_until, until

HANG = 25


def submit(path, *flags, **scale):
    processes = {
        "in": {"kind": "live"},
        "scale": {"kind": "map", **scale},
        "out": {"kind": "write_file", "path": str(path)},
    }
    return site.call(
        "submit",
        site.network_file(network("log", processes, ["in>scale", "scale>out"])),
        *flags,
        check=False,
        timeout=90,
    )


def feed(count, *flags):
    site.call("feed", "log", "in", *flags, input=struct.pack(f"<{count}Q", *range(1, count + 1)))


def numbers(path):
    return [number for (number,) in struct.iter_unpack("<Q", path.read_bytes())]


with Site() as site:
    path, moved = site.dir / "numbers", site.dir / "elsewhere" / "numbers"
    moved.parent.mkdir()
    first = site.launch_worker("--allow-programs")
    site.await_workers(1)
    submit(path)
    feed(4, "--keep-open")
    until(lambda: site.status("log")["live_sources"]["in"]["trimmed"] == 32, 60, "a checkpoint")

    hold = f"inject=pwrite64:delay_enter={HANG}s:when=1"
    disk = site.launch("strace", "-f", "-p", first.pid, "-P", path, "-e", "trace=pwrite64", "-e", hold)
    until(lambda: "attached" in disk.log.read_text(), 10, "strace attaches")
    time.sleep(0.5)
    feed(5, "--keep-open")
    until(lambda: "pwrite64" in disk.log.read_text(), 10, "the write hangs")
    hung = time.time()
    site.call("cancel", "log")

    if "--control" not in sys.argv:
        path = path.rename(moved)
        submit(path, "--mend")
    site.launch_worker("--allow-programs")
    mend = submit(path, "--mend", mul=100)
    print(f"the mend exits {mend.returncode} after {time.time() - hung:.0f} s: {mend.said}")
    if mend.returncode:
        verdict(False, "the mend is refused")
    feed(8)
    site.call("wait", "log", timeout=90)
    finished = numbers(path)
    print(f"it finished after {time.time() - hung:.0f} s, with {finished}")
    sleep_until(hung + HANG + 2)
    verdict(
        numbers(path) != finished
        and f"after the job had finished, its file changed from {finished} to {numbers(path)}",
        "the file stays as it was",
    )
