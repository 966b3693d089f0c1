"""A cluster of workers with disks on loopback, antennas whose every frame can be verified, and a judge."""

import hashlib
import json
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _ports import free_port

KAHN = os.environ["KAHN"]
FRAME = 1000  # bytes: 500 complex samples
FPS = 100
RATE = FRAME // 2 * FPS
SECOND = FRAME * FPS
ZEROS = bytes(FRAME)
OFFSET_BINARY = bytes((code + 128) % 256 for code in range(256))


def samples(station, frame):
    """What a station says in a frame, counted from the Unix epoch."""
    return hashlib.shake_128(b"%d/%d" % (station, frame)).digest(FRAME)


def packet(station, frame):
    second, number = divmod(frame, FPS)
    words = second - 946_684_800 + 5, number, (32 + FRAME) // 8, 1 << 31 | 7 << 26 | station
    return struct.pack("<4I16x", *words) + samples(station, frame).translate(OFFSET_BINARY)


def until(moment):
    time.sleep(max(0, moment - time.time()))


def comes_true(look, seconds):
    deadline = time.time() + seconds
    while not (found := look()) and time.time() < deadline:
        time.sleep(0.2)
    return found


class Antennas(threading.Thread):
    """Sends in real time. `routes` maps a station to its ports, and may be changed meanwhile."""

    def __init__(self, routes):
        super().__init__(daemon=True)
        self.routes, self.ahead, self.on = dict(routes), {}, True
        self.loses = lambda station, frame, port: False
        self.sent = {}  # (station, frame) -> ports
        self.worst_delay = 0
        self.start()

    def run(self):
        with socket.socket(type=socket.SOCK_DGRAM) as out:
            frame = int(time.time() * FPS)
            while self.on:
                frame += 1
                until((frame + 1) / FPS)
                self.worst_delay = max(self.worst_delay, time.time() - (frame + 1) / FPS)
                for station, ports in list(self.routes.items()):
                    stamp = frame + self.ahead.get(station, 0) * FPS
                    ports = [port for port in ports if not self.loses(station, frame, port)]
                    data = packet(station, stamp)
                    for port in ports:
                        out.sendto(data, ("127.0.0.1", port))
                    if ports:
                        self.sent[station, stamp] = ports

    def stop(self):
        self.on = False
        self.join()


class Cluster:
    def __init__(self, workers, flags=(), etcd=False, start=True):
        self.folder = Path(tempfile.mkdtemp(prefix="kahn-live-"))
        self.env = dict(
            os.environ, KAHN_STORE=str(self.folder / "store"), KAHN_OWNER=str(os.getpid()), KAHN_LOG="info"
        )
        self.ports = [free_port() for _ in range(workers)]
        self.disks = [self.folder / f"disk{n}" for n in range(workers)]
        self.flags = [list(flags) or ["--disk-size", "512MiB"] for _ in range(workers)]
        self.workers, self.others, self.senders = {}, [], []
        self.with_etcd, self.starts = etcd, start

    def __enter__(self):
        try:
            if self.with_etcd:
                client, peer = (f"http://127.0.0.1:{free_port()}" for _ in range(2))
                self.etcd_line = [
                    "etcd",
                    "--data-dir",
                    str(self.folder / "etcd"),
                    "--listen-client-urls",
                    client,
                    "--advertise-client-urls",
                    client,
                    "--listen-peer-urls",
                    peer,
                    "--initial-advertise-peer-urls",
                    peer,
                    "--initial-cluster",
                    f"default={peer}",
                ]
                self.etcd = self.spawn(self.etcd_line, "etcd")
                assert comes_true(
                    lambda: self.kahn("init", "--etcd", client, check=False).returncode == 0, 30
                )
            if self.starts:
                self.start(*range(len(self.ports)))
                self.await_workers(len(self.ports))
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for sender in self.senders:
            sender.stop()
        for process in [*self.workers.values(), *self.others]:
            process.kill()
            process.wait()
        if os.environ.get("KEEP"):
            print("kept", self.folder)
        else:
            shutil.rmtree(self.folder, ignore_errors=True)

    def spawn(self, line, name, **more):
        with open(self.folder / f"{name}.log", "ab") as log:
            process = subprocess.Popen(
                list(map(str, line)), env=self.env, **{"stdout": log, "stderr": log, **more}
            )
        self.others.append(process)
        return process

    def log(self, name):
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def kahn(self, *words, check=True, timeout=60, **more):
        done = subprocess.run(
            [KAHN, *map(str, words)], env=self.env, capture_output=True, timeout=timeout, **more
        )
        if check and done.returncode:
            raise RuntimeError(f"kahn {words}: {done.returncode}: {done.stderr.decode()}")
        return done

    def start(self, *numbers):
        for n in numbers:
            line = [
                KAHN,
                "worker",
                "--listen",
                f"127.0.0.1:{self.ports[n]}",
                "--threads",
                "1",
                "--memory",
                "512MiB",
            ]
            self.workers[n] = self.spawn([*line, "--disk", self.disks[n], *self.flags[n]], f"worker{n}")
            self.others.pop()

    def kill(self, *numbers, how=signal.SIGKILL):
        for n in numbers:
            self.workers[n].send_signal(how)
        for n in numbers:
            self.workers.pop(n).wait()

    def signal(self, how, *numbers):
        for n in numbers:
            self.workers[n].send_signal(how)

    def wipe(self, *numbers):
        for n in numbers:
            shutil.rmtree(self.disks[n])

    def await_workers(self, count):
        up = lambda: len(
            json.loads(self.kahn("workers", "--json", check=False).stdout or "{}").get("workers", [])
        )
        assert comes_true(lambda: up() == count, 40), "the workers did not come up"

    def array_file(self, listeners):
        """`listeners` maps each station, from 0 on, to workers' numbers, or to None to let kahn choose."""

        def antenna(station, numbers):
            named = json.dumps([f"127.0.0.1:{self.ports[n]}" for n in numbers or []])
            named = f", listeners = {named}" if numbers else ""
            return f'{{ position = [{9 * station}, 0, 0], input = {{ kind = "live", station = {station}, sender = "127.0.0.1"{named} }} }}'

        path = self.folder / "array.toml"
        path.write_text(
            f"latitude = 0\nlongitude = 0\nsample_rate = {RATE}\ncentre_frequency = 150e6\nbeams = [{{ ra = 0, dec = 0 }}]\n"
            f"antennas = [{', '.join(antenna(*it) for it in listeners.items())}]\n"
        )
        return path

    def map(self, listeners, *flags):
        """Returns each station's ports."""
        routes = json.loads(self.kahn("map", "--array", self.array_file(listeners), "--json", *flags).stdout)[
            "routes"
        ]
        return {
            int(station): [int(it.split(":")[1]) for it in route["listeners"]]
            for station, route in routes.items()
        }

    def antennas(self, routes):
        self.senders.append(Antennas(routes))
        return self.senders[-1]

    def submit_network(self, network, *flags, check=True):
        path = self.folder / f"{network['name']}.json"
        path.write_text(json.dumps(network))
        return self.kahn("submit", path, *flags, check=check)

    def submit(self, name, stations, start, seconds=None, *flags, take=None, check=True):
        """A job that saves each antenna's samples as they are."""
        processes, channels = {}, []
        for station in stations:
            antenna = {"station": station, "sample_rate": RATE, "start": start}
            antenna |= {"samples": seconds * RATE} if seconds else {}
            chain = {f"antenna_{station}": {"kind": "live", "size": 10 * FRAME, "antenna": antenna}}
            chain |= {f"first_{station}": {"kind": "slice", "take": take * 10}} if take else {}
            chain |= {f"out_{station}": {"kind": "sink"}}
            processes |= chain
            channels += [{"from": a, "to": b} for a, b in zip(chain, list(chain)[1:])]
        network = {"name": name, "lockstep": True, "processes": processes, "channels": channels}
        return self.submit_network(network, *flags, check=check)

    def status(self, name):
        return json.loads(self.kahn("status", name, "--json").stdout)

    def reaches(self, name, states, seconds):
        return comes_true(lambda: self.status(name)["state"] in states.split(), seconds)

    def saved_seconds(self, name):
        return min(sink["saved_bytes"] for sink in self.status(name)["sinks"].values()) / SECOND

    def events(self, name, kind=None):
        events = map(json.loads, self.kahn("events", name, "--json").stdout.splitlines())
        return [event for event in events if kind in (None, event["event"])]

    def saved(self, name, station):
        return self.kahn("cat", name, f"out_{station}").stdout

    def judge(self, name, station, start):
        """The numbers, from the job's start, of saved frames that are zeros, and of those that are other bytes."""
        saved, zeros, wrong = self.saved(name, station), [], []
        for index in range(len(saved) // FRAME):
            frame = saved[index * FRAME : (index + 1) * FRAME]
            if frame != samples(station, start * FPS + index):
                (zeros if frame == ZEROS else wrong).append(index)
        return len(saved) // FRAME, zeros, wrong

    def reported(self, name, station):
        """The frames that `gap` events place."""
        pairs = [
            pair
            for event in self.events(name, "gap")
            for pair in (event.get("ranges") or {}).get(f"antenna_{station}", [])
        ]
        return [index for low, high in pairs for index in range(low // FRAME, -(-high // FRAME))]


def spans(frames):
    """Frames' numbers as seconds, such as '1.00-2.50 s'."""
    runs = []
    for frame in frames:
        if runs and runs[-1][1] == frame:
            runs[-1][1] += 1
        else:
            runs.append([frame, frame + 1])
    text = ", ".join(f"{low / FPS:.2f}-{high / FPS:.2f} s" for low, high in runs[:6])
    return (text + (f" and {len(runs) - 6} more" if len(runs) > 6 else "")) or "none"


def verdict(wrong, right):
    print(f"WRONG: {wrong}" if wrong else f"RIGHT: {right}", flush=True)
    sys.exit(1 if wrong else 0)


HERE, THERE = "10.77.0.1", "10.77.0.2"


def shell(*words, **more):
    subprocess.run(list(map(str, words)), check=True, **more)


class Racks(Cluster):
    """Workers 0 to 2 are in this network namespace, which must be the script's own, and 3 to 5 in another. All reach the store."""

    hosts = [HERE] * 3 + [THERE] * 3

    def __init__(self):
        super().__init__(6, start=False)

    def __exit__(self, *_):
        self.sends = False
        super().__exit__()

    def connect(self):
        other = self.spawn(["unshare", "-n", "sleep", "1200"], "namespace")
        assert comes_true(
            lambda: os.readlink(f"/proc/{other.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10
        )
        self.enter = ["nsenter", "-t", other.pid, "-n"]
        shell("ip", "link", "add", "e0", "type", "veth", "peer", "name", "e0", "netns", other.pid)
        for enter, host in ([], HERE), (self.enter, THERE):
            for words in "link set lo up", f"addr add {host}/24 dev e0", "link set e0 up":
                shell(*enter, "ip", *words.split())
        self.start(*range(6))
        self.await_workers(6)

    def start(self, *numbers):
        for n in numbers:
            line = [
                KAHN,
                "worker",
                "--listen",
                f"{self.hosts[n]}:{self.ports[n]}",
                "--threads",
                "1",
                "--memory",
                "512MiB",
            ]
            self.workers[n] = self.spawn(
                [*(self.enter if n > 2 else []), *line, "--disk", self.disks[n], *self.flags[n]], f"worker{n}"
            )
            self.others.pop()

    def send_to_both(self, far_one_misses):
        """Station 0 sends every frame to workers 0 and 1, and to worker 3 those that it does not miss."""
        array, listeners = (
            self.array_file({0: [0, 1, 3]}),
            [(self.hosts[n], self.ports[n]) for n in (0, 1, 3)],
        )
        array.write_text(
            array.read_text()
            .replace(f"127.0.0.1:{self.ports[3]}", f"{THERE}:{self.ports[3]}")
            .replace("127.0.0.1", HERE)
        )
        self.kahn("map", "--array", array)
        self.worst_delay, self.sends = 0, True

        def send():
            out, frame = socket.socket(type=socket.SOCK_DGRAM), int(time.time() * FPS)
            while self.sends:
                frame += 1
                until((frame + 1) / FPS)
                for listener in listeners[: 2 if far_one_misses(frame) else 3]:
                    out.sendto(packet(0, frame), listener)
                self.worst_delay = max(self.worst_delay, time.time() - (frame + 1) / FPS)

        threading.Thread(target=send, daemon=True).start()

    def cut(self, packets_too=False):
        what = "" if packets_too else "meta l4proto tcp"
        rule = f'table ip t {{\nchain i {{ type filter hook input priority 0;\niifname "e0" {what} drop\n}}\n}}\n'
        shell(*self.enter, "nft", "-f", "-", input=rule.encode())

    def repair(self):
        shell(*self.enter, "nft", "flush", "ruleset")

    def epochs(self):
        lines = sorted(
            line for n in range(6) for line in self.log(f"worker{n}").splitlines() if "is held by" in line
        )
        return "\n".join(f"  {line[11:22]} {line.split(': ', 1)[1]}" for line in lines)


def apart(script, case):
    """Runs a script's trial in a network namespace of its own, and returns whether it went wrong."""
    done = subprocess.run(
        ["unshare", "-n", sys.executable, script, *map(str, case)], stdout=subprocess.PIPE, text=True
    )
    print(done.stdout, end="")
    assert done.returncode in (0, 10), "the set-up failed"
    return bool(done.returncode)
