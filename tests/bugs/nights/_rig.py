"""The set-up of docs/deployment.md, with TLS, and a network namespace for each machine. Needs root.

Machine 0 is the client, 1-3 are etcd, 4-7 MinIO, 9 the antennas, and workers are 10 and up."""

import collections
import fcntl
import glob
import json
import os
import re
import select
import shutil
import signal
import socket
import struct
import subprocess as sp
import sys
import tempfile
import threading
import time

KAHN = os.environ["KAHN"]
ETCD, SENDER, MAC = [1, 2, 3], 9, "02:00:00:00:00:01"
CONTROL = "--control" in sys.argv
# For `cut`: connections open and then carry nothing. A worker takes no relay to a server that answers its dials.
ALL_BUT_DIALS = "tcp flags & syn == 0"


def isolate():
    """Runs this script again in namespaces of its own, so that nothing outlives it. Returns a folder in memory."""
    if data := os.environ.get("RIG_DATA"):
        sh(f"mount -t tmpfs -o size=6G data {data} && mount -t tmpfs run /run && mount -t tmpfs shm /dev/shm")
        return data
    data = tempfile.mkdtemp(prefix="night-")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        command = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        code = sp.run([*command, sys.executable, *sys.argv], env=os.environ | {"RIG_DATA": data}).returncode
    finally:
        shutil.rmtree(data, ignore_errors=True)
    sys.exit(code)


def conclude(wrong, right):
    print(f"WRONG: {wrong}" if wrong else f"RIGHT: {right}", flush=True)
    os._exit(bool(wrong))


def ip(machine):
    return f"10.99.0.{machine + 1}"


def group(machines):
    return "{" + ",".join(map(ip, machines)) + "}" if machines else "0.0.0.0/0"


def sh(command, text=None):
    sp.run(command, shell=True, check=True, input=text, text=True)


class Rig:
    def __init__(
        self, data, workers, racks=0, minios=1, flags=("--disk-size", "300MB"), logs=None, dates=False
    ):
        self.data, self.logs, self.flags, self.racks, self.dates, self.procs = (
            data,
            logs or os.environ.get("RIG_LOGS", data),
            flags,
            racks,
            dates,
            {},
        )
        self.workers, self.minios = list(range(10, 10 + workers)), list(range(4, 4 + minios))
        self.tls = tls = f"{data}/tls"
        self.env = {
            k: v
            for k, v in os.environ.items()
            if "proxy" not in k.lower() and not k.startswith(("AWS_", "ETCD", "MINIO_"))
        } | {
            "KAHN_STORE": "s3://kahn/night",
            "AWS_ACCESS_KEY_ID": "kahn",
            "AWS_SECRET_ACCESS_KEY": "rehearsal",
            "HOME": data,
            "AWS_ENDPOINT_URL": ",".join(f"https://{ip(m)}:9000" for m in self.minios),
            "AWS_CA_BUNDLE": f"{tls}/store.pem",
            "KAHN_ETCD_CA": f"{tls}/store.pem",
            "KAHN_ETCD_CERT": f"{tls}/client.pem",
            "KAHN_ETCD_KEY": f"{tls}/client.key",
            "MINIO_ROOT_USER": "kahn",
            "MINIO_ROOT_PASSWORD": "rehearsal",
            "MINIO_UPDATE": "off",
            "MINIO_CALLHOME_ENABLE": "off",
            "MINIO_BROWSER": "off",
            "MINIO_CONN_USER_TIMEOUT": "2s",
            "MINIO_CI_CD": "1",
            "GOMEMLIMIT": "400MiB",
        }
        os.makedirs(self.logs, exist_ok=True)
        new = (
            "faketime -f -30d openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 3650"
        )
        sh(
            f"mkdir -p {tls}/minio && cd {tls} && exec 2>/dev/null && {new} -subj /CN=store -keyout minio/private.key -out store.pem "
            f"-addext subjectAltName={','.join('IP:' + ip(m) for m in range(1, 8))} && {new} -subj /CN=client -keyout client.key -out client.pem"
            " && cp store.pem minio/public.crt && cat store.pem client.pem > trusted.pem"
        )
        sh("sysctl -qw net.ipv4.ip_forward=1")
        for m in [0, *ETCD, *self.minios, SENDER, *self.workers]:
            self.machine(m)
        for m in ETCD + self.minios:
            sh(f"mkdir {data}/{m} && mount -t tmpfs -o size=4G disk {data}/{m}")
            self.start(m)
        bucket = [
            "curl",
            "-sf",
            "-m5",
            "--cacert",
            f"{tls}/store.pem",
            "--aws-sigv4",
            "aws:amz:us-east-1:s3",
            "-u",
            "kahn:rehearsal",
            "-XPUT",
            "-H",
            "x-amz-content-sha256: UNSIGNED-PAYLOAD",
            f"https://{ip(4)}:9000/kahn",
        ]
        self.until(lambda: sp.run(self.on(0, *bucket), env=self.env).returncode == 0)
        self.until(
            lambda: (
                self.kahn("init", "--etcd", ",".join(f"https://{ip(m)}:2379" for m in ETCD)).returncode == 0
            )
        )
        for m in self.workers:
            self.start(m)
        self.until(lambda: len(self.listing()) == workers)

    def machine(self, m):
        sh(
            "ip -batch -",
            f"netns add m{m}\nlink add name v{m} address {MAC} mtu 9000 up type veth peer name eth0 "
            f"address {MAC} mtu 9000 netns m{m}\nroute add {ip(m)} dev v{m}\nneighbour add {ip(m)} lladdr {MAC} dev v{m}\n",
        )
        sh(
            f"ip -n m{m} -batch -",
            f"link set lo up\nlink set eth0 up\naddress add {ip(m)}/32 dev eth0\n"
            f"neighbour add 10.98.0.1 lladdr {MAC} dev eth0\nroute add default via 10.98.0.1 dev eth0 onlink\n",
        )

    def on(self, m, *command):
        return ["nsenter", f"--net=/run/netns/m{m}", *map(str, command)]

    def rack(self, m):
        return [w for w in self.workers if w % self.racks == m % self.racks] if self.racks else [m]

    def start(self, m, *command):
        folder, host, tls, env = f"{self.data}/{m}", ip(m), self.tls, {}
        os.makedirs(folder, exist_ok=True)
        if m in ETCD:
            command = [
                "etcd",
                "--name",
                f"e{m}",
                "--data-dir",
                f"{folder}/d",
                "--pre-vote",
                "--logger",
                "zap",
                "--log-level",
                "error",
                "--listen-peer-urls",
                f"https://{host}:2380",
                "--initial-advertise-peer-urls",
                f"https://{host}:2380",
                "--listen-client-urls",
                f"https://{host}:2379",
                "--advertise-client-urls",
                f"https://{host}:2379",
                "--initial-cluster",
                ",".join(f"e{e}=https://{ip(e)}:2380" for e in ETCD),
                "--cert-file",
                f"{tls}/store.pem",
                "--key-file",
                f"{tls}/minio/private.key",
                "--client-cert-auth",
                "--trusted-ca-file",
                f"{tls}/trusted.pem",
                "--peer-cert-file",
                f"{tls}/store.pem",
                "--peer-key-file",
                f"{tls}/minio/private.key",
                "--peer-client-cert-auth",
                "--peer-trusted-ca-file",
                f"{tls}/store.pem",
            ]
        elif m in self.minios:
            drives = (
                [f"https://{ip(s)}:9000{self.data}/{s}/d" for s in self.minios]
                if self.minios[1:]
                else [f"{folder}/d"]
            )
            command = [
                "minio",
                "server",
                "--quiet",
                "--address",
                f"{host}:9000",
                "--certs-dir",
                f"{tls}/minio",
                *drives,
            ]
        elif not command:
            command = [
                KAHN,
                "worker",
                "--listen",
                f"{host}:7400",
                "--threads",
                "1",
                "--disk",
                folder,
                *self.flags,
            ]
            command += ["--domain", f"rack-{m % self.racks}"] if self.racks else []
            if self.dates:
                if not os.path.exists(f"{self.data}/date{m}"):
                    self.date(m, 0)
                env = {
                    "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
                    "FAKETIME_TIMESTAMP_FILE": f"{self.data}/date{m}",
                    "FAKETIME_CACHE_DURATION": "1",
                    "DONT_FAKE_MONOTONIC": "1",
                    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                    "NO_FAKE_STAT": "1",
                }
        with open(f"{self.logs}/m{m}.log", "a") as log:
            self.procs[m] = sp.Popen(
                self.on(m, *command),
                env={"KAHN_LOG": "info"} | self.env | env,
                stdout=log,
                stderr=log,
                stdin=sp.DEVNULL,
            )

    def date(self, m, seconds):
        """Puts a worker's date off by so much, if the rig has `dates`."""
        with open(f"{self.data}/date{m}.new", "w") as file:
            file.write(f"{seconds:+}\n")
        os.rename(file.name, f"{self.data}/date{m}")

    def signal(self, m, name):
        self.procs[m].send_signal(getattr(signal, "SIG" + name))
        if name in ("KILL", "TERM"):
            return self.procs[m].wait()

    def kahn(self, *arguments, timeout=60):
        return sp.run(
            self.on(0, "timeout", timeout, KAHN, *arguments), env=self.env, capture_output=True, text=True
        )

    def until(self, test, seconds=90):
        end = time.time() + seconds
        while not test():
            assert time.time() < end, "the set-up took too long"
            time.sleep(0.3)

    def listing(self):
        return json.loads(self.kahn("workers", "--json", timeout=10).stdout or "{}").get("workers", [])

    def leader(self):
        return next(
            (
                m
                for w in self.listing()
                for m in self.workers
                if w["is_leader"] and w["address"] == f"{ip(m)}:7400"
            ),
            None,
        )

    def etcd_leader(self):
        tls = [
            "--cacert",
            f"{self.tls}/store.pem",
            "--cert",
            f"{self.tls}/client.pem",
            "--key",
            f"{self.tls}/client.key",
        ]
        said = lambda m: (
            sp.run(
                self.on(0, "curl", "-sm2", *tls, f"https://{ip(m)}:2379/metrics"),
                env=self.env,
                capture_output=True,
                text=True,
            ).stdout
        )
        return next((m for m in ETCD if "etcd_server_is_leader 1" in said(m)), 1)

    def status(self, job="night"):
        return json.loads(self.kahn("status", job, "--json", timeout=15).stdout or "{}")

    def events(self, job="night"):
        return [json.loads(line) for line in self.kahn("events", job, "--json").stdout.splitlines()]

    def drop(self, *rules, how="drop"):
        """Drops the packets that match. Returns the repair."""
        table = f"t{time.monotonic_ns()}"
        lines = "".join(f"{rule} {how}\n" for rule in rules)
        sh(
            "nft -f -",
            f"table ip {table} {{\nchain c {{\ntype filter hook forward priority 0;\n{lines}}}\n}}\n",
        )
        return lambda: sh(f"nft delete table ip {table}")

    def cut(self, these, those=None, what="", how="drop"):
        a, b = group(these), group(those)
        return self.drop(f"ip saddr {a} ip daddr {b} {what}", f"ip saddr {b} ip daddr {a} {what}", how=how)

    def delay(self, machines, seconds):
        """Holds every packet to these machines for so long, as netem would. Returns the repair."""
        name = f"d{time.monotonic_ns() % 10**9}"
        tun = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", name.encode(), 0x1001))
        sh(f"ip link set {name} mtu 9000 txqueuelen 10000 up")
        if os.fork() == 0:
            os.nice(-10)
            out, line = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM), collections.deque()
            while True:
                if select.select([tun], [], [], max(0, line[0][0] - time.time()) if line else None)[0]:
                    line.append((time.time() + seconds, os.read(tun, 9100)))
                while line and line[0][0] <= time.time():
                    packet = line.popleft()[1]
                    if packet[0] >> 4 == 4:
                        out.sendto(
                            packet, (f"v{packet[19] - 1}", 0x800, 0, 0, bytes.fromhex(MAC.replace(":", "")))
                        )
        sh("ip -batch -", "".join(f"route replace {ip(m)} dev {name}\n" for m in machines))
        return lambda: sh("ip -batch -", "".join(f"route replace {ip(m)} dev v{m}\n" for m in machines))

    def fill(self, m):
        """Leaves no room on a store machine's disk. Returns the repair."""
        disk = os.statvfs(f"{self.data}/{m}")
        sh(
            f"mount -o remount,size={(disk.f_blocks - disk.f_bfree) * disk.f_frsize + (1 << 20)} {self.data}/{m}"
        )
        sp.run(f"cat /dev/zero > {self.data}/{m}/filler", shell=True, stderr=sp.DEVNULL)
        return lambda: sh(f"rm {self.data}/{m}/filler; mount -o remount,size=4G {self.data}/{m}")

    def map(self, band, *flags):
        """Returns each antenna's listeners, the owner first."""
        done = self.kahn("map", *band, "--senders", ip(SENDER), *flags)
        assert done.returncode == 0, done.stderr
        self.map_text = done.stdout + done.stderr
        found = [
            [int(n) - 1 for n in re.findall(r"10\.99\.0\.(\d+):7400", line)]
            for line in done.stdout.splitlines()
        ]
        return [listeners for listeners in found if len(listeners) in (2, 3)]

    def night(self, sky, *flags, job="night"):
        """Starts a live night, and a reader of its first beam. `arrivals` gets (time, bytes so far)."""
        self.start(SENDER, KAHN, "observe", "--live", "--name", job, "--send", ip(SENDER), *sky)
        sh(f"renice -n -15 -p {self.procs[SENDER].pid} >/dev/null")
        done = self.kahn("observe", "--live", "--name", job, "--submit", *sky, *flags)
        assert done.returncode == 0, done.stderr
        self.arrivals, self.beam = [], bytearray()
        self.reader = sp.Popen(
            self.on(0, KAHN, "cat", job, "beam_0", "--follow"),
            env=self.env,
            stdout=sp.PIPE,
            stderr=sp.DEVNULL,
            bufsize=0,
        )

        def read(pipe, arrivals, beam):
            while chunk := pipe.read(1 << 20):
                beam += chunk
                arrivals.append((time.time(), len(beam)))

        threading.Thread(
            target=read, args=(self.reader.stdout, self.arrivals, self.beam), daemon=True
        ).start()
        self.until(lambda: self.status(job).get("antennas_start"))
        self.zero = self.status(job)["antennas_start"]

    def now(self):
        return time.time() - self.zero

    def at(self, second):
        time.sleep(max(0, second - self.now()))

    def say(self, *words):
        print(f"{self.now():6.1f}", *words, flush=True)

    def gaps(self, events=None):
        """Each antenna's gaps, as ranges of bytes."""
        gaps = collections.defaultdict(list)
        for event in self.events() if events is None else events:
            for source, ranges in event.get("ranges", {}).items():
                gaps[source] += ranges
        return gaps


RATE = 128_000


def small_night(rig, antennas, spares, seconds):
    """Maps the antennas and starts their night, with blocks of 0.5 s and integrations of 5 s. Returns their listeners."""
    band = ["--antennas", str(antennas), "--sample-rate", str(RATE)]
    listeners = rig.map(band, "--spares", spares, "--lateness", 2)
    sky = [*band, "--channels", "64", "--seconds", str(seconds), "--integration", "10", "--beams", "1"]
    rig.night(sky, "--workers", len(rig.workers) - spares)
    return listeners


def lag(rig):
    """How far the saved beam of a `small_night` is behind the sky."""
    return rig.now() - len(rig.beam) / 16384 * 65536 / RATE


def lost_seconds(rig):
    """The longest that any antenna of a `small_night` has in gaps."""
    return (
        max([source["gap_bytes"] for source in rig.status()["live_sources"].values()], default=0) / 2 / RATE
    )
