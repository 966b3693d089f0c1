"""examples/spead, where spead2's own stream sends to a multicast group. Its night must have no gap, and show the common noise."""

import os
import shutil
import socket
import sys
from pathlib import Path

import numpy as np
from _spectra import Night

from _harness.verdicts import conclude

EXAMPLE = Path(os.environ["KAHN_SOURCE"], "examples/spead")
GROUP = "239.102.0.1", 7148

with Night() as night:
    shutil.copy(EXAMPLE / "array.toml", night.dir)
    night.start_workers(3)
    night.launch("chrt", "--rr", 1, sys.executable, EXAMPLE / "f_engines.py")
    with socket.socket(type=socket.SOCK_DGRAM) as first:
        first.bind(GROUP)
        membership = socket.inet_aton(GROUP[0]) + socket.inet_aton("127.0.0.1")
        first.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, membership)
        first.settimeout(60)
        first.recv(1)
    night.call("map", "--array", "array.toml", "--lateness", 1.5)
    night.observe(5)
    gaps = sum(source["gap_bytes"] for source in night.status("night")["live_sources"].values())
    sums = np.fromfile(night.dir / "out/visibilities_0.bin", "<c8").reshape(-1, 21).sum(0)
    share = (sums[1] / sums[0]).real
    said = f"{gaps} bytes of gaps, and {share:.3f} of the power in common"
    conclude(gaps or not 0.18 < share < 0.22, said, said)
