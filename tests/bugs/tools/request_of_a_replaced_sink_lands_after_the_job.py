"""A Python sink asks its destination to clear itself, for a fresh start. That request is held up on its way, and its worker is
killed. Another worker runs the job to its end. Then the request arrives.

Right: the finished job's rows stay. With --control the request is lost."""

import http.server
import sys
import threading
import urllib.request

import kahn
import numpy as np

from _harness.processes import end
from connectors._connectors import Site, verdict

rows, is_held, is_released, has_landed = set(), threading.Event(), threading.Event(), threading.Event()


class Destination(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_GET(self):
        if self.path != "/clear":
            rows.add(self.path)
        elif is_held.is_set():
            rows.clear()
        else:
            is_held.set()
            is_released.wait()
            if "--control" not in sys.argv:
                rows.clear()
            return has_landed.set()
        self.send_response(204)
        self.end_headers()


class Rows(kahn.Sink):
    numbers = kahn.In(np.uint64, 1)

    def __init__(self, url):
        self.url = url

    def start(self, state):
        state.position = 0

    def connect(self, state, fresh):
        if fresh:
            urllib.request.urlopen(f"{self.url}/clear").close()

    def fire(self, state, numbers):
        urllib.request.urlopen(f"{self.url}/{state.position}").close()
        state.position += 1

    def sync(self, state):
        pass


with Site() as site:
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Destination)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    first, network = site.worker(), kahn.Network("rows")
    sink = Rows(f"http://127.0.0.1:{server.server_port}")
    network.chain(network.add("numbers", "count", tokens=100), network.add("rows", sink))
    job = site.cluster.submit(network)
    assert is_held.wait(60), "the sink connects"
    end(first)
    site.worker()
    job.wait(60)
    assert len(rows) == 100
    is_released.set()
    has_landed.wait()
    verdict(len(rows) != 100 and f"the finished job has {len(rows)} of its 100 rows left", "the rows stay")
