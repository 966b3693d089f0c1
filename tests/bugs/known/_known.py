"""Starts kahn, etcd and MinIO on loopback in a temporary folder, and ends them afterwards."""

import asyncio
import datetime
import hashlib
import hmac
import http.client
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _ports import free_port

KAHN = os.environ["KAHN"]
KEY, SECRET = "kahn", "kahn-secret-1"


def until(test, seconds, what, pause=0.1):
    end = time.time() + seconds
    while time.time() < end:
        if found := test():
            return found
        time.sleep(pause)
    raise TimeoutError(what)


def verdict(wrong, right):
    print(f"WRONG: {wrong}" if wrong else f"RIGHT: {right}")
    sys.exit(1 if wrong else 0)


class Site:
    def __enter__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="kahn-"))
        self.children, self.count = [], 0
        self.env = {
            k: v for k, v in os.environ.items() if not k.startswith(("AWS_", "KAHN_", "ETCD", "MINIO_"))
        }
        self.env |= {
            "ETCDCTL_API": "3",
            "AWS_ACCESS_KEY_ID": KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET,
            "AWS_ENDPOINT_URL": "http://127.0.0.1:1",
            "KAHN_LOG": "info",
        }
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
        return self

    def __exit__(self, *_):
        self.kill(*self.children)
        shutil.rmtree(self.dir, ignore_errors=True)

    def start(self, *words, env={}, **more):
        self.count += 1
        log = self.dir / f"{self.count}.log"
        more = {"stdin": subprocess.DEVNULL, "stdout": open(log, "ab"), "stderr": open(log, "ab")} | more
        child = subprocess.Popen([str(w) for w in words], cwd=self.dir, env=self.env | env, **more)
        child.log = log
        self.children.append(child)
        return child

    def kill(self, *children, how=signal.SIGKILL):
        for child in children:
            if child.poll() is None:
                child.send_signal(how)
        for child in children:
            child.wait()

    def run(self, *words, check=True, input=b"", timeout=60, env={}):
        try:
            done = subprocess.run(
                [str(w) for w in words],
                cwd=self.dir,
                env=self.env | env,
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

    def kahn(self, store, *words, binary=KAHN, **more):
        return self.run(binary, words[0], "--store", store, *words[1:], **more)

    def workers(self, store, count=2, *more, binary=KAHN, env={}):
        return [
            self.start(
                binary, "worker", "--store", store, "--threads", 1, "--memory", "512MiB", *more, env=env
            )
            for _ in range(count)
        ]

    def status(self, store, job, **more):
        return json.loads(self.kahn(store, "status", job, "--json", **more).stdout)

    def saved(self, store, job, sink="out", **more):
        return self.status(store, job, **more)["sinks"][sink]["saved_bytes"]

    def network(self, name, processes, channels, **more):
        path = self.dir / f"{name}.json"
        channels = [c if isinstance(c, dict) else {"from": c[0], "to": c[1]} for c in channels]
        path.write_text(json.dumps({"name": name, "processes": processes, "channels": channels} | more))
        return path


class Etcd:
    def __init__(self, site, name="etcd", *flags):
        self.site, self.data, self.flags = site, site.dir / name, flags
        self.url, self.peer = (f"http://127.0.0.1:{free_port()}" for _ in range(2))

    def start(self):
        self.child = self.site.start(
            "etcd",
            "--data-dir",
            self.data,
            "--listen-client-urls",
            self.url,
            "--advertise-client-urls",
            self.url,
            "--listen-peer-urls",
            self.peer,
            "--initial-advertise-peer-urls",
            self.peer,
            "--initial-cluster",
            f"default={self.peer}",
            *self.flags,
        )
        until(lambda: self.ctl("get", "x", check=False).returncode == 0, 40, "etcd starts")
        return self

    def ctl(self, *words, **more):
        return self.site.run("etcdctl", "--endpoints", self.url, *words, **more)


class Minio:
    """One drive, with the bucket `kahn`."""

    def __init__(self, site, name="minio"):
        self.site, self.data, self.port = site, site.dir / name, free_port()
        self.url = f"http://127.0.0.1:{self.port}"
        (self.data / "kahn").mkdir(parents=True)

    def start(self):
        env = {
            "MINIO_ROOT_USER": KEY,
            "MINIO_ROOT_PASSWORD": SECRET,
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "MINIO_CALLHOME_ENABLE": "off",
            "GOMEMLIMIT": "1GiB",
            "HOME": str(self.site.dir),
        }
        self.child = self.site.start(
            "minio", "server", "--address", f"127.0.0.1:{self.port}", self.data, env=env
        )

        def is_up():
            try:
                return self.call("GET", "", {"list-type": "2"})[0] == 200
            except OSError:
                return False

        try:
            until(is_up, 40, "MinIO starts")
        except TimeoutError as error:
            error.add_note(f"exit {self.child.poll()}: {self.child.log.read_text()[-2000:]}")
            raise
        self.site.env["AWS_ENDPOINT_URL"] = self.url
        return self

    def call(self, method, key, query={}, body=b""):
        quote = lambda text, safe="": urllib.parse.quote(text, safe=safe + "~")
        now = datetime.datetime.now(datetime.UTC).strftime("%Y%m%dT%H%M%SZ")
        path, query = (
            quote(f"/kahn/{key}", "/"),
            "&".join(f"{k}={quote(v)}" for k, v in sorted(query.items())),
        )
        headers = {
            "host": f"127.0.0.1:{self.port}",
            "x-amz-content-sha256": "UNSIGNED-PAYLOAD",
            "x-amz-date": now,
        }
        names, scope = ";".join(headers), f"{now[:8]}/us-east-1/s3/aws4_request"
        request = "\n".join(
            [method, path, query, *(f"{k}:{v}" for k, v in headers.items()), "", names, "UNSIGNED-PAYLOAD"]
        )
        secret = f"AWS4{SECRET}".encode()
        for part in [
            *scope.split("/"),
            f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}",
        ]:
            secret = hmac.digest(secret, part.encode(), "sha256")
        headers["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential={KEY}/{scope}, SignedHeaders={names}, Signature={secret.hex()}"
        )
        link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=30)
        link.request(method, f"{path}?{query}", body, headers)
        reply = link.getresponse()
        return reply.status, reply.read()


class Proxy:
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


def bucket(site):
    """A store on MinIO and etcd. Returns it, and MinIO."""
    etcd, minio = Etcd(site).start(), Minio(site).start()
    until(
        lambda: site.kahn("s3://kahn/store", "init", "--etcd", etcd.url, check=False).returncode == 0,
        60,
        "init",
        0.5,
    )
    return "s3://kahn/store", minio


def address(worker):
    return until(
        lambda: next((l.split()[-1] for l in open(worker.log) if "listens on" in l), None),
        30,
        "a worker starts",
        0.02,
    )


def members(site, store):
    return json.loads(site.kahn(store, "workers", "--json", check=False).stdout or '{"workers": []}')[
        "workers"
    ]


def events(site, store, job):
    return [json.loads(line) for line in site.kahn(store, "events", job, "--json").stdout.splitlines()]


def total(status):
    return sum(sink["saved_bytes"] for sink in status["sinks"].values())


def load():
    return f"load {os.getloadavg()[0]:.1f} on {os.cpu_count()} cores"
