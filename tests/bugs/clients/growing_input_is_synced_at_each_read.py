"""A job reads a file to which a recorder is still appending, which the manual allows. Before each piece is checked, the worker
syncs the whole file to its disk, and so waits for all that the recorder has written meanwhile. The job takes many times as long
as it did in earlier builds. Right: under four times as long as the control, in which the recorder appends to another file.
It needs $TMPDIR on a disk."""

import os
import threading
import time

from _clients import Site, conclude
from _stages import control

MIB = 300


def seconds(appended):
    with Site() as site:
        path = site.write("input.bin", os.urandom(1 << 20) * MIB)
        with open(path, "ab") as file:
            os.fsync(file.fileno())
        reader = {"kind": "read_records", "path": str(path), "size": 1, "records": 65536}
        network = site.network("job", {"input": reader, "out": {"kind": "sink"}})
        is_over = threading.Event()

        def record():
            with open(site.dir / appended, "ab", buffering=0) as file:
                while not is_over.wait(0.001):
                    file.write(bytes(32768))

        (recorder := threading.Thread(target=record)).start()
        began = time.monotonic()
        try:
            code = site.kahn("run", network, "--workers", 1, "--threads", 1).returncode
        finally:
            is_over.set()
            recorder.join()
        took = time.monotonic() - began
        print(f"appending to {appended}: exit {code} in {took:.1f} s")
        control(code == 0)
        return took


usual = min(seconds("other.bin") for _ in range(2))
growing = min(seconds("input.bin") for _ in range(2))
conclude(growing > 4 * usual and f"{growing:.1f} s in place of {usual:.1f} s", "about as fast")
