"""A lone etcd member on loopback."""

import shutil
from pathlib import Path

from .ports import free_port
from .processes import end
from .waits import until


class Etcd:
    def __init__(self, site, name="etcd", *flags):
        self.site, self.data, self.flags, self.port = site, Path(site.dir, name), flags, free_port()
        self.url, self.peer = (f"http://127.0.0.1:{port}" for port in (self.port, free_port()))

    def membership(self):
        peers = ["--initial-cluster", f"default={self.peer}", "--initial-advertise-peer-urls", self.peer]
        return ["--data-dir", str(self.data), *peers]

    def line(self):
        clients = ["--listen-client-urls", self.url, "--advertise-client-urls", self.url]
        return ["etcd", *self.membership(), "--listen-peer-urls", self.peer, *clients, *self.flags]

    def start(self):
        self.child = self.site.launch(*self.line())
        until(lambda: self.ctl("get", "x", check=False).returncode == 0, 40, "etcd starts")
        return self

    def ctl(self, *words, **more):
        return self.site.attempt("etcdctl", "--endpoints", self.url, *words, **more)

    def save(self, name="snapshot.db"):
        self.ctl("snapshot", "save", name)

    def restore(self, name="snapshot.db"):
        if hasattr(self, "child"):
            end(self.child)
        shutil.rmtree(self.data, ignore_errors=True)
        self.ctl("snapshot", "restore", name, *self.membership())
        return self.start()
