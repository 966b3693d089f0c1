"""The set-up of docs/deployment.md, by the very commands on that page."""

import json
import os
import re
import select
import socket
import subprocess
from pathlib import Path
from random import Random

from .. import minio
from ..cluster import Server, await_success, await_true
from ..evidence import Evidence, Findings
from ..hosts import CLIENT, Hosts
from .site import comes_true, copying_job

PAGE = Path(__file__).parents[4] / "docs/deployment.md"


def documented(word: str, folder: Path) -> str:
    """The page's block of commands that has this word, with its files in a folder."""
    block: str = next(
        text for text in re.findall("```sh\n(.*?)```", PAGE.read_text(), re.DOTALL) if word in text
    )
    block = (
        re.sub("^mount .*\n", "", block).replace("SECRET ", "some-secret ").replace("=SECRET", "=some-secret")
    )
    # The servers share one disk here, so each needs a folder of its own.
    block = re.sub(r"10\.0\.0\.(\d):9000/data", r"10.0.0.\1:9000/data/\1", block).replace(
        "/data/etcd", "/data/etcd$N"
    )
    return block.replace("/data", f"{folder}/data").replace("/etc/kahn", str(folder))


def documented_set_up_is_private(kahn: str, hosts: Hosts, folder: Path) -> Findings:
    """It works with self-signed certificates, trusts no other, shuns proxies for http://, and takes a new key."""
    os.chdir(folder)
    subprocess.run(["sh", "-ec", documented("openssl req", folder)], check=True, capture_output=True)
    for number in 1, 2, 3, 4:
        host = hosts.add(number)
        hosts.environments[host] = {"N": str(number), "MINIO_CI_CD": "1"}
        for program in ["minio server", "etcd --name"][: 2 if number < 4 else 1]:
            Server(hosts, host, ["sh", "-ec", documented(program, folder)])
    os.environ.update(re.findall("(.*?)=(.*)", documented("AWS_ENDPOINT_URL=", folder)))
    endpoint = minio.endpoints()[0]
    minio_tls = "--cacert", os.environ["AWS_CA_BUNDLE"], f"{endpoint}/kahn"

    def has_bucket() -> bool:
        minio.curl("--request", "PUT", *minio_tls)
        return minio.curl("--fail", "--head", *minio_tls).returncode == 0

    await_true(has_bucket, "the bucket")
    init = next(
        line for line in documented("kahn init --store s3", folder).splitlines() if "kahn init" in line
    )
    await_success(kahn, *init.split("#")[0].split()[1:])
    os.environ["KAHN_STORE"] = "s3://kahn/array"

    def ask(*words: str, stdin: bytes = b"", **settings: str) -> subprocess.CompletedProcess[bytes]:
        line, environment = [kahn, *words], os.environ | settings
        return subprocess.run(
            line, input=stdin, env=environment, capture_output=True, check=False, timeout=90
        )

    job, fed, host = copying_job(8), Random(1).randbytes(16_000), hosts.add(11)
    (folder / "network.json").write_text(json.dumps(job.network))
    ask("submit", "network.json")
    workers = [
        Server(hosts, host, [kahn, "worker", "--listen", f"{host}:0", "--threads", "1"]) for _ in range(2)
    ]
    ask("feed", job.name, "antenna", "--keep-open", stdin=fed[:8000])
    yield Evidence(comes_true(lambda: ask("cat", job.name, "out").stdout == fed[:8000]), "nothing is saved")

    yield Evidence(ask("init", "--new-key").returncode == 0, "the key cannot be replaced")
    yield Evidence(comes_true(lambda: all(w.process.poll() for w in workers)), "a worker keeps the old key")
    workers[0].start()
    ask("feed", job.name, "antenna", stdin=fed)
    ask("wait", job.name)
    yield Evidence(ask("cat", job.name, "out").stdout == fed, "the job did not go on with the new key")

    wrong = ask("init", AWS_CA_BUNDLE=os.environ["KAHN_ETCD_CERT"])
    yield Evidence(b"certificate" in wrong.stderr, f"another certificate is trusted: {wrong}")
    with socket.create_server((CLIENT, 0)) as proxy:
        url = f"http://{CLIENT}:{proxy.getsockname()[1]}"
        mixed = {"AWS_ENDPOINT_URL": f"http://{CLIENT}:1,{endpoint}", "HTTP_PROXY": url}
        yield Evidence(b"--trusted-network" in ask("init", stdin=b"", **mixed).stderr, "init takes http://")
        yield Evidence(ask("cat", job.name, "out", stdin=b"", **mixed).stdout == fed, "no endpoint answers")
        yield Evidence(not select.select([proxy], [], [], 0)[0], "an http:// endpoint went through a proxy")
