"""`kahn feed` resumes from an earlier offset while the bucket, for 3 s, says that the journal's objects are missing, as a MinIO that
has just restarted does. Right: it waits that out and exits 0, as it does if the answer is 503."""

import contextlib
import os
import socket
import subprocess
import sys
import threading
import time

from _history import Cluster, free_port, until


class Proxy:
    """Until `self.until`, it answers reads of the journal's objects with `self.answer`."""

    def __init__(self, port):
        self.server, self.target, self.until, self.answer = (
            socket.create_server(("127.0.0.1", 0)),
            port,
            0,
            None,
        )
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near = self.server.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                near.close()
                continue
            for ends in ((near, far), (far, near)):
                threading.Thread(target=self.copy, args=ends, daemon=True).start()

    def copy(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if (
                    data.startswith(b"GET /kahn/store/objects/")
                    and b"/journal/" in data.split(b"\r\n")[0]
                    and time.time() < self.until
                ):
                    body = f"<Error><Code>{self.answer[1]}</Code></Error>"
                    source.sendall(
                        f"HTTP/1.1 {self.answer[0]}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
                    )
                else:
                    target.sendall(data)
        for end in (source, target):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


with Cluster() as cluster:
    port, etcd = free_port(), cluster.etcd()
    os.makedirs(f"{cluster.folder}/minio/kahn")
    settings = {
        "MINIO_ROOT_USER": "kahn",
        "MINIO_ROOT_PASSWORD": "kahnkahn",
        "MINIO_BROWSER": "off",
        "MINIO_UPDATE": "off",
        "MINIO_CALLHOME_ENABLE": "off",
    }
    cluster.spawn(
        "minio",
        "server",
        "--address",
        f"127.0.0.1:{port}",
        "--certs-dir",
        f"{cluster.folder}/certs",
        f"{cluster.folder}/minio",
        env=cluster.env | settings,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    proxy = Proxy(port)
    cluster.env.update(
        KAHN_STORE="s3://kahn/store", AWS_ACCESS_KEY_ID="kahn", AWS_SECRET_ACCESS_KEY="kahnkahn"
    )
    cluster.env["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{proxy.server.getsockname()[1]}"
    until(
        lambda: cluster.kahn("init", "--etcd", f"http://127.0.0.1:{etcd}").returncode == 0,
        "the store",
        90,
        0.5,
    )

    def resume(name, answer):
        cluster.submit(
            {
                "name": name,
                "processes": {"input": {"kind": "live"}, "out": {"kind": "sink"}},
                "channels": [{"from": "input", "to": "out"}],
            }
        )
        data = os.urandom(16000)
        assert cluster.kahn("feed", name, "input", "--keep-open", input=data[:8000]).returncode == 0
        proxy.answer, proxy.until, began = answer, time.time() + 3, time.time()
        done = cluster.kahn("feed", name, "input", "--offset", 4000, input=data[4000:])
        print(
            f"{answer[0]}: exit {done.returncode} after {time.time() - began:.1f} s; {done.stderr.decode().splitlines()[-1][:200]}"
        )
        return done.returncode

    assert resume("control", ("503 Service Unavailable", "SlowDown")) == 0, "the control fails too"
    code = resume("tried", ("404 Not Found", "NoSuchKey"))
print(f"WRONG: feed exits {code} at the first 404" if code else "RIGHT: feed waited for the bucket")
sys.exit(code != 0)
