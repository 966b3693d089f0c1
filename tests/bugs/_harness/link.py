"""A narrow or distant link, for more connections than a proxy with threads could time."""

import asyncio
import re
import socket
import threading
import time


class Link:
    """A TCP proxy. `rate` is the bytes a second that all connections share fairly towards the server, `delay` is added each way,
    and a connection is closed if `refuses(first bytes of a request)`. If it `forgets`, what a client abandons takes no more bandwidth."""

    def __init__(self, port, rate=None, delay=0, refuses=lambda head: False, forgets=True):
        self.port, self.rate, self.delay, self.refuses, self.forgets = port, rate, delay, refuses, forgets
        self.sent, self.free_at, self.puts, self.open, self.turn = 0, 0, [], 0, asyncio.Lock()
        self.server = socket.create_server(("127.0.0.1", 0), backlog=4096)
        self.url = f"http://127.0.0.1:{self.server.getsockname()[1]}"
        threading.Thread(target=lambda: asyncio.run(self.serve()), daemon=True).start()

    async def serve(self):
        await (
            await asyncio.start_server(self.join, sock=self.server, backlog=4096, limit=1 << 14)
        ).serve_forever()

    async def join(self, near, to_near):
        self.open += 1
        try:
            far, to_far = await asyncio.open_connection("127.0.0.1", self.port)
            await asyncio.gather(self.copy(near, to_far, True), self.copy(far, to_near, False))
        except OSError:
            to_near.close()
        self.open -= 1

    async def copy(self, source, target, is_up):
        later, is_abandoned = asyncio.Queue(), False

        async def deliver():
            while item := await later.get():
                due, data = item
                if self.delay:
                    await asyncio.sleep(due - time.time())
                if is_up and self.rate:
                    async with self.turn:
                        if is_abandoned:
                            return
                        self.free_at = max(self.free_at, time.time() - 0.05) + len(data) / self.rate
                        if self.free_at > time.time():
                            await asyncio.sleep(self.free_at - time.time())
                self.sent += is_up * len(data)
                target.write(data)

        delivering = asyncio.create_task(deliver())
        try:
            while data := await source.read(1 << 14):
                if (
                    is_up
                    and data.startswith(b"PUT /")
                    and (length := re.search(rb"content-length: (\d+)", data, re.IGNORECASE))
                ):
                    self.puts.append((time.time(), data.split()[1].decode(), int(length[1])))
                if is_up and self.refuses(data):
                    break
                later.put_nowait((time.time() + self.delay, data))
        except OSError:
            pass
        is_abandoned = self.forgets
        later.put_nowait(None)
        await delivering
        target.close()
