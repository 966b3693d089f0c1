"""Workers and a store on hosts of this machine, set up as docs/deployment.md says."""

import os
import secrets
import subprocess
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from . import memory, minio
from .clock import Clock
from .disk import Disk
from .hosts import Hosts
from .record import Writer

WORKER_MEMORY = 256 * 2**20
WORKER_PORT = 7400


class Server:
    def __init__(self, hosts: Hosts, host: str, line: list[str]) -> None:
        self.hosts, self.host, self.line = hosts, host, line
        self.start()

    def start(self) -> None:
        self.process = self.hosts.start(self.host, self.line)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


class Worker(Server):
    def __init__(self, hosts: Hosts, host: str, kahn: str, store: str, record: Writer) -> None:
        self.record = record
        line = [kahn, "worker", "--store", store, "--listen", f"{host}:{WORKER_PORT}", "--threads", "2"]
        super().__init__(hosts, host, [*line, "--memory", str(WORKER_MEMORY)])

    def start(self) -> None:
        super().start()
        arguments = self.process, self.host, WORKER_MEMORY, self.record
        threading.Thread(target=memory.watch, args=arguments, daemon=True).start()


def await_true(condition: Callable[[], bool], what: str) -> None:
    deadline = time.time() + 60
    while not condition():
        if time.time() > deadline:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.2)


def await_success(*line: str) -> None:
    await_true(lambda: subprocess.run(line, check=False).returncode == 0, " ".join(line[:2]))


@dataclass
class Layout:
    workers: int
    # With no MinIO servers, the store is a directory.
    minio: int
    disks: bool
    clocks: bool


class Cluster:
    def __init__(self, kahn: str, folder: Path, layout: Layout, network: Hosts | None = None) -> None:
        self.hosts = network or Hosts(folder / "logs")
        self.record = Writer(folder / "cluster.jsonl")
        self.data = folder / "data"
        self.etcd: list[Server] = []
        self.minio: list[Server] = []
        self.disks: dict[str, Disk] = {}
        self.clocks: dict[str, Clock] = {}
        self.store = "s3://kahn/history" if layout.minio else str(self.data / "store")
        if layout.minio:
            hosts = [self.hosts.add(number) for number in (101, 102, 103, *range(111, 111 + layout.minio))]
            if layout.disks:
                self.disks = {host: Disk(self.data / host) for host in hosts}
            self.start_etcd(hosts[:3])
            self.start_minio(hosts[3:])
            members = ",".join(f"http://{server.host}:2379" for server in self.etcd)
            await_success(kahn, "init", "--store", self.store, "--etcd", members, "--trusted-network")
        hosts = [self.hosts.add(1 + index) for index in range(layout.workers)]
        for host in hosts:
            self.hosts.environments[host] = {"KAHN_LOG": os.environ.get("KAHN_LOG", "info")}
            if layout.clocks:
                self.clocks[host] = Clock(self.hosts.logs / f"{host}.clock")
                self.hosts.environments[host] |= self.clocks[host].environment
        self.workers = [Worker(self.hosts, host, kahn, self.store, self.record) for host in hosts]

    def start_etcd(self, hosts: list[str]) -> None:
        members = ",".join(f"{host}=http://{host}:2380" for host in hosts)
        for host in hosts:
            line = ["etcd", "--name", host, "--data-dir", str(self.data / host / "etcd"), "--pre-vote"]
            line += [
                f"--{flag}-urls=http://{host}:2380" for flag in ("listen-peer", "initial-advertise-peer")
            ]
            line += [f"--{flag}-urls=http://{host}:2379" for flag in ("listen-client", "advertise-client")]
            self.etcd.append(Server(self.hosts, host, [*line, "--initial-cluster", members]))

    def start_minio(self, hosts: list[str]) -> None:
        secret = secrets.token_hex(16)
        endpoints = [f"http://{host}:9000" for host in hosts]
        os.environ.update(AWS_ACCESS_KEY_ID="kahn", AWS_SECRET_ACCESS_KEY=secret)
        os.environ.update(AWS_ENDPOINT_URL=",".join(endpoints), MINIO_CONN_USER_TIMEOUT="2s")
        os.environ.update(MINIO_ROOT_USER="kahn", MINIO_ROOT_PASSWORD=secret, MINIO_BROWSER="off")
        # MINIO_CI_CD lets the servers share one disk.
        os.environ.update(MINIO_UPDATE="off", MINIO_CALLHOME_ENABLE="off", MINIO_CI_CD="1")
        drives = [f"http://{host}:9000{self.data / host}/minio" for host in hosts]
        for host in hosts:
            line = ["minio", "server", "--address", f"{host}:9000", "--certs-dir", str(self.data / "certs")]
            line += drives if len(hosts) > 1 else [f"{self.data / host}/minio"]
            self.minio.append(Server(self.hosts, host, line))
        bucket = f"{endpoints[0]}/kahn"

        def has_bucket() -> bool:
            # A request that fails while the servers start may still make it, and the next is then refused.
            minio.curl("--request", "PUT", bucket)
            return minio.curl("--fail", "--head", bucket).returncode == 0

        await_true(has_bucket, "the bucket")
        for endpoint in endpoints if len(hosts) > 1 else ():
            await_true(partial(self.writes_to_every_drive, endpoint), f"{endpoint} to find every drive")

    def writes_to_every_drive(self, endpoint: str) -> bool:
        """A new server may lack a drive for 15 s, and until then the store cannot spare another."""
        name = f"kahn/start-probes/{secrets.token_hex(8)}"
        minio.curl("--request", "PUT", "--data", "probe", f"{endpoint}/{name}")
        return all((self.data / server.host / "minio" / name / "xl.meta").exists() for server in self.minio)
