"""`kahn set mul=2` reaches etcd, but its client hears nothing for some seconds. Meanwhile that change is made, and then a
`kahn set mul=3`. Right: two changes are logged, and the last is mul=3."""

import contextlib
import socket
import subprocess
import sys
import threading
import time

from _history import KAHN, Cluster, until


class Proxy:
    """It passes a `set mul=2` on to etcd. If `has_won()`, that connection then gets no replies for some seconds, and is closed."""

    def __init__(self, port, seconds, has_won):
        self.server, self.target, self.seconds, self.has_won = (
            socket.create_server(("127.0.0.1", 0)),
            port,
            seconds,
            has_won,
        )
        self.losing = threading.Event()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near = self.server.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                near.close()
                continue
            has_asked = threading.Event()
            for ends in ((near, far, has_asked, True), (far, near, has_asked, False)):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy, args=ends, daemon=True).start()

    def copy(self, source, target, has_asked, is_request):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if is_request and b"AskToSet" in data and b'"mul":2' in data and not self.losing.is_set():
                    has_asked.set()
                elif not is_request and has_asked.is_set():
                    has_asked.clear()
                    if self.has_won():
                        self.losing.set()
                        time.sleep(self.seconds)
                        break
                target.sendall(data)
        for end in (source, target):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def changes(seconds):
    with Cluster() as cluster:
        proxy = Proxy(cluster.etcd(), seconds, lambda: bool(cluster.status("job")["changes"]))
        until(
            lambda: (
                cluster.kahn("init", "--etcd", f"http://127.0.0.1:{proxy.server.getsockname()[1]}").returncode
                == 0
            ),
            "etcd",
        )
        for _ in range(2):
            cluster.worker()
        processes = {
            "source": {"kind": "count", "rate": 1000},
            "scale": {"kind": "map"},
            "out": {"kind": "sink"},
        }
        cluster.submit(
            {
                "name": "job",
                "processes": processes,
                "channels": [{"from": "source", "to": "scale"}, {"from": "scale", "to": "out"}],
            }
        )
        until(lambda: cluster.saved("job"), "output")
        first = cluster.spawn(
            KAHN, "set", "job", "scale", "mul=2", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        assert proxy.losing.wait(20)
        began = time.time()
        until(
            lambda: any(change.get("at") for change in cluster.status("job")["changes"]), "the first change"
        )
        assert cluster.kahn("set", "job", "scale", "mul=3").returncode == 0
        code = first.wait(40)
        made = [(change["values"]["mul"], change.get("at")) for change in cluster.status("job")["changes"]]
        print(
            f"replies lost for {time.time() - began:.1f} s: the first `set` exits {code}; changes (mul, position): {made}"
        )
        return [mul for mul, _ in made]


assert changes(1) == [2, 3], "the control is wrong too"
tried = changes(12)
print(
    "RIGHT: each `set` was made once"
    if tried == [2, 3]
    else f"WRONG: two `set`s made the changes {tried}, so the later one was undone"
)
sys.exit(tried != [2, 3])
