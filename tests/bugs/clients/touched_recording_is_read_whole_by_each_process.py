"""32 processes play one recording of 256 MiB, as the threads of a pod's file are played. The file is made read-only, which changes no byte. Each
process then reads all of it for itself, inside a firing, so the worker reads it 32 times while the job stands still.

Right: the worker "reads it whole again" at most a few times. Control: no `chmod`."""

import os
import time
from pathlib import Path

from _clients import Site, conclude, until
from _stages import control

HEADER = b"HEADER DADA\nHDR_VERSION 1.0\nHDR_SIZE 4096\nTSAMP 0.4\nNBIT 8\nNDIM 2\nNPOL 1\nNCHAN 1\n"
SIZE = 256 << 20


def times_read(touches):
    with Site() as site:
        path = site.write("pod.dada", HEADER.ljust(4096, b"\0") + b"\1" * (1 << 20))
        os.truncate(path, SIZE)
        processes, channels = {}, []
        for n in range(32):
            source = {"kind": "recording", "path": str(path), "pace": 0.05}
            processes |= {f"read{n}": source, f"hash{n}": {"kind": "zip"}, f"out{n}": {"kind": "sink"}}
            channels += [(f"read{n}", f"hash{n}"), (f"hash{n}", f"out{n}")]
        (worker,) = site.workers(1)
        site.must("submit", site.network("job", processes, channels))
        until(lambda: site.saved("job", "out0"))
        read = lambda: int(Path(f"/proc/{worker.pid}/io").read_text().split()[1])
        before = read()
        if touches:
            path.chmod(0o444)
        time.sleep(15)
        times = (read() - before) / SIZE
    print(f"chmod: {touches}; the worker read {times:.1f} times the file's size")
    return times


control(times_read(False) < 4)
times = times_read(True)
conclude(times >= 4 and f"a chmod had the file read {times:.0f} times", "it was not read by each")
