"""`kahn feed` resumes from an earlier offset while the bucket, for 3 s, says that the journal's objects are missing, as a MinIO that
has just restarted does. Right: it waits that out and exits 0, as it does if the answer is 503."""

import os
import sys
import time

from _history import Cluster, Minio, Proxy, until


class Denier(Proxy):
    """Until `self.until`, it answers reads of the journal's objects with `self.answer`."""

    until, answer = 0, None

    def filters(self):
        return self.request, lambda data, _: data

    def request(self, data, source):
        is_read = data.startswith(b"GET /kahn/store/objects/") and b"/journal/" in data.split(b"\r\n")[0]
        if not is_read or time.time() >= self.until:
            return data
        body = f"<Error><Code>{self.answer[1]}</Code></Error>"
        source.sendall(f"HTTP/1.1 {self.answer[0]}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        return b""


with Cluster() as cluster:
    etcd, proxy = cluster.etcd(), Denier(Minio(cluster).start().port)
    cluster.store = "s3://kahn/store"
    cluster.env["AWS_ENDPOINT_URL"] = proxy.url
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
