"""Ports for the servers that a script starts."""

import random
import socket

_reserved = []


def free_port():
    """Below the ephemeral range and never given twice, so it stays free until its server starts or restarts."""
    while True:
        port = random.SystemRandom().randrange(13000, 14000)
        try:
            mark = socket.socket(socket.AF_UNIX)
            mark.bind(f"\0kahn-port-{port}")
            for kind in socket.SOCK_STREAM, socket.SOCK_DGRAM:
                with socket.socket(type=kind) as probe:
                    probe.bind(("127.0.0.1", port))
        except OSError:
            continue
        _reserved.append(mark)
        return port
