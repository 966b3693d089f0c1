"""What a port scanner, a web browser or a broken client might send to one of the check's own servers."""

import socket
import time
from contextlib import ExitStack, suppress
from random import Random

# Nothing, a TLS record and a handshake of the greatest length, HTTP, and lengths that no memory could hold.
OPENINGS = [b"", b"\x16\x03\x01\x40\x00\x01\xff\xff\xff", b"GET / HTTP/1.1\r\n\r\n", b"\xff" * 8, b"\0" * 8]
MOST_HELD = 200


def send(addresses: list[tuple[str, int]], seconds: float, dice: Random) -> int:
    """Leaves the first connections open and silent. Returns how many it made."""
    made, until = 0, time.time() + seconds
    with ExitStack() as held:
        while time.time() < until:
            time.sleep(0.002)
            with suppress(OSError), ExitStack() as brief:
                connection = socket.create_connection(dice.choice(addresses), timeout=0.2)
                (held if made < MOST_HELD else brief).enter_context(connection)
                made += 1
                connection.sendall(
                    dice.choice(OPENINGS) + dice.randbytes(dice.choice([0, 1, 40, 2**12, 2**20]))
                )
    return made
