"""Measures what the network alone allows: every machine sends zeros to every other, as in the corner turn.

The report folder gets `network`, which has the bytes that this machine took in each second, for `fleet.table`.
"""

from __future__ import annotations

import argparse
import selectors
import socket
import time
from pathlib import Path

from fleet.keep import machine_usage

PORT = 7300


def addresses(hosts: str) -> list[str]:
    return [socket.gethostbyname(host) for host in hosts.split(",")]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("hosts", type=addresses, help="the other machines, with commas between")
    parser.add_argument("--start", type=float, required=True, help="a Unix second by which all are listening")
    parser.add_argument("--seconds", type=float, default=6)
    parser.add_argument("--size", type=int, default=20480, help="bytes in each write")
    options = parser.parse_args()
    listener = socket.create_server(("", PORT), backlog=len(options.hosts))
    time.sleep(max(0, options.start - time.time()))
    ready = selectors.DefaultSelector()
    for host in options.hosts:
        sender = socket.create_connection((host, PORT))
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, options.size)
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        sender.setblocking(False)
        ready.register(sender, selectors.EVENT_WRITE)
    for _ in options.hosts:
        ready.register(listener.accept()[0], selectors.EVENT_READ)
    zeros, space, received = bytes(options.size), bytearray(1 << 20), 0
    began, before = time.time(), machine_usage()
    while time.time() < began + options.seconds:
        for key, events in ready.select(0.1):
            assert isinstance(key.fileobj, socket.socket)
            try:
                if events == selectors.EVENT_READ:
                    received += key.fileobj.recv_into(space)
                else:
                    key.fileobj.send(zeros)
            except BlockingIOError:
                pass
    busy, stolen = ((now - then) / options.seconds for now, then in zip(machine_usage(), before, strict=True))
    print(
        f"{received / 1e6 / options.seconds:.1f} MB/s in, {busy:.2f} cores busy, {stolen:.2f} stolen",
        flush=True,
    )
    (options.report / "network").write_text(f"{received / options.seconds:.0f}\n")
    # Those that began later are still sending.
    time.sleep(3)


if __name__ == "__main__":
    main()
