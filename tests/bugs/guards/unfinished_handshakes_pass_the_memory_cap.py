"""A worker of 64 MiB has most of its budget in a queue, and gets 1,300 connections without the key, which send 4 kB of a TLS record and wait.
Right: its peak resident size stays under --memory (2% is allowed). Before the connections is the control."""

import json
import resource
import socket
import time

from _guards import Cluster, conclude

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with Cluster() as c:
    address = c.worker(memory="64MiB")
    peak = lambda: (
        next(
            int(line.split()[1]) for line in open(f"/proc/{c.workers[address].pid}/status") if "VmHWM" in line
        )
        / 1024
    )
    room = json.loads(c.kahn("workers", "--json").out)["workers"][0]["room"]
    processes = {
        "numbers": {"kind": "count", "size": 65536, "rate": 300},
        "split": {"kind": "fork"},
        "later": {"kind": "slice", "skip": int(0.9 * room / 65536)},
        "pair": {"kind": "zip"},
        "out": {"kind": "sink"},
    }
    c.submit(
        "lagged",
        processes,
        [
            ("numbers", "split"),
            ("split.0", "pair.0"),
            ("split.1", "later"),
            ("later", "pair.1"),
            ("pair", "out"),
        ],
    )
    time.sleep(8)
    before, sockets = peak(), []
    assert c.status("lagged")["state"] == "running"
    for _ in range(1300):
        sockets.append(socket.create_connection(("127.0.0.1", int(address.split(":")[1]))))
        try:
            sockets[-1].send(b"\x16\x03\x01\x3f\xff\x01\x00\xff\xff" + bytes(4000))
        except OSError:
            pass
    time.sleep(6)
    after = peak()
    print(f"peak before: {before:.1f} MiB; after: {after:.1f} MiB")
conclude(
    after > 1.02 * 64,
    f"strangers took a worker of 64 MiB to {after:.1f} MiB",
    "strangers' connections stay within the cap",
)
