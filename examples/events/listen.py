"""Feeds the job of `counts.py` with the lines that any number of senders write to a TCP port: `python listen.py PORT`.

Ten times a second it feeds the whole lines that have come, filled up with empty ones to a whole token, so that none
waits for the next. It also marks each second, so a silent sender holds up no result. Both choices are then in the
job's journal, and every replay sees the same. Senders get no acknowledgement: if this program dies, the lines that
were not yet durable are lost.
"""

import asyncio
import contextlib
import sys
import time

import kahn

TICK_SECONDS = 0.1
TOKEN_BYTES = 4096
MOST_WAITING_LINES = 100_000


async def next_line(reader: asyncio.StreamReader) -> bytes:
    """Skips those that are longer than the reader's limit of 64 KiB."""
    is_too_long = False
    while True:
        try:
            line = await reader.readuntil()
        except asyncio.LimitOverrunError as error:
            await reader.readexactly(error.consumed)
            is_too_long = True
            continue
        if not is_too_long:
            return line
        print("a line of over 64 KiB is left out", file=sys.stderr)
        is_too_long = False


async def listen(port: int, feeder: kahn.Feeder) -> None:
    waiting = asyncio.Queue[bytes](MOST_WAITING_LINES)

    async def receive(
        reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with (
            contextlib.closing(writer),
            contextlib.suppress(asyncio.IncompleteReadError, ConnectionError),
        ):
            while True:
                # The space keeps a sender's line from being taken for a mark.
                await waiting.put(b" " + await next_line(reader))

    server = await asyncio.start_server(receive, "127.0.0.1", port)
    print("listening on port", server.sockets[0].getsockname()[1], flush=True)
    second = 0
    while True:
        batch = b"".join(waiting.get_nowait() for _ in range(waiting.qsize()))
        if (now := int(time.time())) > second:
            # An earlier listener may have died within a line.
            batch, second = b"\n@%d\n" % now + batch, now
        await asyncio.to_thread(
            feeder.write,
            batch + b"\n" * (-(feeder.position + len(batch)) % TOKEN_BYTES),
        )
        await asyncio.sleep(TICK_SECONDS)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    job = kahn.Cluster().job("counts")
    with job.feed("lines", offset=job.fed_bytes("lines"), keep_open=True) as feeder:
        asyncio.run(listen(int(sys.argv[1]), feeder))
