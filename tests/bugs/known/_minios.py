"""Four MinIO servers, set up as docs/deployment.md says. It needs a network namespace of its own."""

import os
import subprocess

from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.processes import KEY, SECRET
from _harness.waits import until

# MinIO wants its peers at another address than 127.0.0.1. A firewall knows the last server's sockets by their group.
HOST, GROUP = "10.9.0.1", 4242


def put(server, key, size=1):
    try:
        return server.call("PUT", key, body=b"x" * size)[0] in (200, 409)
    except OSError:
        return False


def start_servers(site):
    subprocess.run(f"ip address add {HOST}/32 dev lo".split(), check=True)
    servers = [Minio(site, f"minio{n}") for n in range(4)]
    env = {
        "MINIO_ROOT_USER": KEY,
        "MINIO_ROOT_PASSWORD": SECRET,
        "MINIO_CONN_USER_TIMEOUT": "2s",
        "MINIO_CI_CD": "1",
        "HOME": str(site.dir),
    }
    env |= {
        "MINIO_UPDATE": "off",
        "MINIO_BROWSER": "off",
        "MINIO_CALLHOME_ENABLE": "off",
        "GOMEMLIMIT": "500MiB",
    }
    for server in servers:
        (server.data / "kahn").rmdir()
        drives = [f"http://{HOST}:{it.port}{it.data}" for it in servers]
        server.child = site.launch(
            "minio",
            "server",
            "--address",
            f":{server.port}",
            *drives,
            env=env,
            group=GROUP * (server is servers[3]),
        )
    until(lambda: put(servers[0], "", 0), 90, "MinIO starts", 0.5)

    def has_every_drive(server):
        return put(server, key := f"probe/{os.urandom(8).hex()}") and all(
            (it.data / "kahn" / key).exists() for it in servers
        )

    until(lambda: all(map(has_every_drive, servers)), 60, "each server has every drive", 0.5)
    return servers


def make_store(site, servers):
    site.env["AWS_ENDPOINT_URL"] = ",".join(it.url for it in servers)
    site.env["HOME"], site.store = str(site.dir), "s3://kahn/array"
    site.call("init", "--etcd", Etcd(site).start().url)
