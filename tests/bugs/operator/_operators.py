"""Starts kahn, etcd and MinIO on loopback in a temporary folder, and ends them afterwards."""

import datetime
import hashlib
import hmac
import http.client
import http.server
import json
import os
import re
import shutil
import signal
import socket
import struct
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

    def save(self, name="snapshot.db"):
        self.ctl("snapshot", "save", name)

    def restore(self, name="snapshot.db"):
        if hasattr(self, "child"):
            self.site.kill(self.child)
        shutil.rmtree(self.data, ignore_errors=True)
        self.ctl(
            "snapshot",
            "restore",
            name,
            "--data-dir",
            self.data,
            "--initial-cluster",
            f"default={self.peer}",
            "--initial-advertise-peer-urls",
            self.peer,
        )
        return self.start()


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

    def keys(self, prefix):
        found = []
        while True:
            page = self.call(
                "GET", "", {"list-type": "2", "prefix": prefix, "start-after": found[-1] if found else ""}
            )[1]
            if not (keys := re.findall(r"<Key>(.*?)</Key>", page.decode())):
                return found
            found += keys

    def mirror_to(self, prefix, folder):
        """What `mc mirror` or `aws s3 sync` does: every key becomes a file."""
        for key in self.keys(prefix + "/"):
            file = Path(folder) / key[len(prefix) + 1 :]
            file.parent.mkdir(parents=True, exist_ok=True)
            status, body = self.call("GET", key)
            assert status == 200
            file.write_bytes(body)


class S3Proxy:
    """Passes requests to MinIO. `rule(method, path)` may return (status, code) to answer with an S3 error instead."""

    def __init__(self, minio, rule):
        self.rule, outer = rule, self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def log_message(self, *_):
                pass

            def handle_any(self):
                body = self.rfile.read(int(self.headers.get("content-length") or 0))
                if error := outer.rule(self.command, urllib.parse.unquote(self.path)):
                    status, headers = error[0], []
                    data = f'<?xml version="1.0" encoding="UTF-8"?><Error><Code>{error[1]}</Code></Error>'.encode()
                    length = len(data)
                else:
                    link = http.client.HTTPConnection("127.0.0.1", minio.port, timeout=60)
                    link.request(self.command, self.path, body, dict(self.headers))
                    reply = link.getresponse()
                    status, data = reply.status, reply.read()
                    skip = ("content-length", "transfer-encoding", "connection")
                    headers = [(k, v) for k, v in reply.getheaders() if k.lower() not in skip]
                    length = reply.getheader("content-length", 0) if self.command == "HEAD" else len(data)
                    link.close()
                self.send_response_only(status)
                for name, value in [*headers, ("content-length", str(length))]:
                    self.send_header(name, value)
                self.end_headers()
                if self.command != "HEAD":
                    self.wfile.write(data)

            do_GET = do_PUT = do_HEAD = do_POST = do_DELETE = handle_any

        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.server.handle_error = lambda *_: None
        self.server.socket.listen(512)
        self.url = f"http://127.0.0.1:{self.server.server_port}"
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
