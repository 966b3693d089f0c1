"""A recording on tmpfs is changed through a mapping while it is played. Right: the job fails, or saves the old samples. In the control
it is left alone. It needs the right to mount."""

import os
import subprocess

import numpy as np
from _clients import Site, conclude, until
from _stages import control

HEADER = b"HEADER DADA\nHDR_VERSION 1.0\nHDR_SIZE 4096\nTSAMP 0.4\nNBIT 8\nNDIM 2\nNPOL 1\nNCHAN 1\n"
SIZE, BLOCK = 16 << 20, 1 << 19


def trial(changes):
    with Site() as site:
        site.workers(1)
        path = site.write("input.dada", HEADER.ljust(4096, b"\0") + bytes(SIZE))
        samples = np.memmap(path, "u1", "r+", 4096)
        samples[:] = 1
        # The gate holds the reader back.
        processes = {
            "read": {"kind": "recording", "path": str(path)},
            "gate": {"kind": "live", "size": 8},
            "pass": {"kind": "select"},
            "out": {"kind": "sink"},
        }
        channels = [("gate", "pass.0"), ("read", "pass.1"), ("pass", "out")]
        site.must("submit", site.network("job", processes, channels, capacity=2 * BLOCK))
        site.must("feed", "job", "gate", "--keep-open", input=bytes(8))
        until(lambda: site.saved("job"))
        samples[-100_000] += changes
        site.kahn("feed", "job", "gate", input=bytes(8 * SIZE // BLOCK))
        code, saved = site.kahn("wait", "job").returncode, site.must("cat", "job", "out")
        print(f"changed: {changes}; exit {code}, {len(saved)} bytes saved, {saved.count(2)} of them new")
        return code, saved


subprocess.run(["mount", "-t", "tmpfs", "tmpfs", os.environ["TMPDIR"]], check=True)
control(trial(False) == (0, b"\1" * SIZE))
conclude(2 in trial(True)[1] and "a sample that was changed was played", "no changed byte was used")
