"""Starts kahn and etcd on loopback in a temporary folder, and ends them afterwards."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

sys.path.append(str(Path(__file__).parents[1]))
from _ports import free_port

KAHN = os.environ["KAHN"]


def until(test, what, seconds=40, pause=0.05):
    end = time.time() + seconds
    while time.time() < end:
        if found := test():
            return found
        time.sleep(pause)
    raise TimeoutError(what)


def verdict(faults, right):
    faults = [fault for fault in faults if fault]
    print("WRONG: " + "; ".join(faults) if faults else f"RIGHT: {right}")
    sys.exit(1 if faults else 0)


def numbers(start, stop):
    return np.arange(start, stop, dtype="<u8").tobytes()


class Site:
    def __enter__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="kahn-"))
        self.store, self.children, self.count = self.dir / "store", [], 0
        self.env = {
            k: v
            for k, v in os.environ.items()
            if not k.startswith(("AWS_", "KAHN_", "ETCD")) and not k.lower().endswith("_proxy")
        }
        self.env |= {"ETCDCTL_API": "3"}
        return self

    def __exit__(self, *_):
        self.kill(*self.children)
        shutil.rmtree(self.dir, ignore_errors=True)

    def start(self, *words, env={}, **more):
        self.count += 1
        log = self.dir / f"{self.count}.log"
        with open(log, "ab") as file:
            more = {"stdin": subprocess.DEVNULL, "stdout": file, "stderr": file} | more
            child = subprocess.Popen(
                [str(w) for w in words],
                cwd=self.dir,
                env=self.env | {"KAHN_STORE": str(self.store)} | env,
                **more,
            )
        child.log = log
        self.children.append(child)
        return child

    def kill(self, *children):
        for child in children:
            child.kill()
        for child in children:
            child.wait()

    def run(self, *words, check=True, input=b"", timeout=60):
        try:
            done = subprocess.run(
                [str(w) for w in words],
                cwd=self.dir,
                env=self.env | {"KAHN_STORE": str(self.store)},
                input=input,
                capture_output=True,
                timeout=timeout,
            )
        except subprocess.TimeoutExpired as late:
            done = subprocess.CompletedProcess(words, "timeout", late.stdout or b"", late.stderr or b"")
        done.said = done.stderr.decode(errors="replace").strip()
        if check and done.returncode != 0:
            raise RuntimeError(f"{words} exited {done.returncode}: {done.said}")
        return done

    def kahn(self, *words, **more):
        return self.run(KAHN, *words, **more)

    def worker(self, *flags, memory="512MiB", **more):
        return self.start(
            KAHN, "worker", "--threads", 1, "--memory", memory, *flags, **{"env": {"KAHN_LOG": "info"}} | more
        )

    def status(self, job="job"):
        return json.loads(self.kahn("status", job, "--json").stdout)

    def events(self, job="job"):
        return [json.loads(line) for line in self.kahn("events", job, "--json").stdout.splitlines()]

    def saved(self, sink="out", job="job"):
        return self.status(job)["sinks"][sink]["saved_bytes"]

    def network(self, processes, channels, name="job", **more):
        """Channels are "a>b", or (that, {more keys}). Returns the file."""
        self.count += 1
        path, listed = self.dir / f"{self.count}.json", []
        for channel in channels:
            ends, keys = (channel, {}) if isinstance(channel, str) else channel
            listed.append(dict(zip(("from", "to"), ends.split(">")), **keys))
        path.write_text(json.dumps({"name": name, "processes": processes, "channels": listed} | more))
        return path

    def etcd(self):
        """Starts a lone member, and returns its port."""
        port, peer = free_port(), f"http://127.0.0.1:{free_port()}"
        url = f"http://127.0.0.1:{port}"
        self.start(
            "etcd",
            "--data-dir",
            self.dir / "etcd",
            "--listen-client-urls",
            url,
            "--advertise-client-urls",
            url,
            "--listen-peer-urls",
            peer,
            "--initial-advertise-peer-urls",
            peer,
            "--initial-cluster",
            f"default={peer}",
        )
        until(
            lambda: self.run("etcdctl", "--endpoints", url, "get", "x", check=False).returncode == 0,
            "etcd starts",
        )
        return port


class Proxy:
    """A TCP proxy on loopback. `on_request(data)` sees what clients send before it is passed on, and may take its time. It may return a
    function, which is called before the next reply on that connection is passed back; if that returns true, the connection is closed instead."""

    def __init__(self, port, on_request):
        self.server, self.target, self.on_request = socket.create_server(("127.0.0.1", 0)), port, on_request
        self.url = f"http://127.0.0.1:{self.server.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near = self.server.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                near.close()
                continue
            hooks = []
            for ends in ((near, far, hooks, True), (far, near, hooks, False)):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy, args=ends, daemon=True).start()

    def copy(self, source, target, hooks, is_request):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if is_request:
                    hooks.extend(filter(None, [self.on_request(data)]))
                elif hooks and hooks.pop()():
                    break
                target.sendall(data)
        for end in (source, target):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
