"""A MinIO server on loopback, and signed calls to it."""

import datetime
import hashlib
import hmac
import http.client
import re
import urllib.parse
from pathlib import Path

from .ports import free_port
from .processes import KEY, SECRET
from .waits import until


class Minio:
    """One drive, with the bucket `kahn`."""

    def __init__(self, site, name="minio"):
        self.site, self.data, self.port = site, Path(site.dir, name), free_port()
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
        self.child = self.site.launch(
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
