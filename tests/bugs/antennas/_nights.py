"""Workers with disks on loopback, antennas that follow a schedule, a job that saves their samples, and a judge."""

import heapq
import itertools
import json
import shutil
import signal
import socket
import struct
import subprocess
import sys
import time

from _harness.antennas import FPS, FRAME, OFFSET_BINARY, RATE, samples, spans
from _harness.ports import free_port
from _harness.processes import end
from _harness.sender import Sender
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import comes_true, sleep_until

IS_CONTROL = "--control" in sys.argv


def packet(station, frame, payload=None, per_second=FPS):
    """A VDIF frame that states no rate. Frames count from the Unix epoch."""
    second, number = divmod(frame, per_second)
    payload = payload or samples(station, frame)
    words = second - 946_684_800 + 5, number, (32 + len(payload)) // 8, 1 << 31 | 7 << 26 | station
    return struct.pack("<4I16x", *words) + payload.translate(OFFSET_BINARY)


def shell(*lines):
    for line in lines:
        subprocess.run(line.split(), check=True)


def require(holds, what):
    """Ends a run that shows nothing either way."""
    if not holds:
        print(f"the set-up failed: {what}")
        sys.exit(2)


class Antennas(Sender):
    """`routes` maps a station to ports on loopback, or to addresses. The functions take seconds from `origin`:
    `delay(station, second, to)` is a packet's delay, or None if it is lost, and `error(station, second)` a clock's error."""

    def __init__(
        self, routes, origin, delay=lambda station, second, to: 0, error=lambda station, second: 0, rate=RATE
    ):
        super().__init__(
            routes=routes,
            origin=origin,
            delay=delay,
            error=error,
            width=rate // RATE,
            queue=[],
            order=itertools.count(),
        )

    def send(self, out, frame):
        second = (frame - self.origin * FPS) / FPS
        for station, places in self.routes.items():
            stamp = frame + round(self.error(station, second) * FPS)
            data = packet(station, stamp, samples(station, frame) * self.width)
            for to in places:
                if (delay := self.delay(station, second, to)) is not None:
                    heapq.heappush(self.queue, (frame + round(delay * FPS), next(self.order), data, to))
        while self.queue and self.queue[0][0] <= frame:
            *_, data, to = heapq.heappop(self.queue)
            out.sendto(data, to if isinstance(to, tuple) else ("127.0.0.1", to))


class Cluster(Site):
    kahn = Site.call

    def __init__(self, workers, disk_size="512MiB", rate=RATE):
        super().__init__()
        self.env["KAHN_LOG"] = "info"
        self.ports = [free_port() for _ in range(workers)]
        self.disks = [self.dir / f"disk{n}" for n in range(workers)]
        self.flags = [["--disk-size", disk_size] for _ in range(workers)]
        self.workers, self.senders, self.rate = {}, [], rate

    def __exit__(self, *error):
        for sender in self.senders:
            sender.stop()
        super().__exit__(*error)

    def start(self, *numbers, **more):
        for n in numbers:
            flags = ["--listen", f"127.0.0.1:{self.ports[n]}", "--disk", self.disks[n], *self.flags[n]]
            self.workers[n] = self.launch_worker(*flags, log=f"worker{n}.log", **more)

    def start_all(self):
        self.start(*range(len(self.ports)))
        self.await_workers(len(self.ports))

    def kill(self, *numbers, how=signal.SIGKILL):
        end(*map(self.workers.pop, numbers), how=how)

    def signal(self, how, *numbers):
        for n in numbers:
            self.workers[n].send_signal(how)

    def wipe(self, *numbers):
        for n in numbers:
            shutil.rmtree(self.disks[n])

    def log(self, n):
        return (self.dir / f"worker{n}.log").read_text(errors="replace")

    def array_file(self, listeners, groups={}, sender="127.0.0.1", name="array.toml", more=""):
        """`listeners` maps each station to workers' numbers, or to None to let kahn choose."""

        def antenna(station, numbers):
            named = (
                f", listeners = {json.dumps([f'127.0.0.1:{self.ports[n]}' for n in numbers])}"
                if numbers
                else ""
            )
            named += ', group = "{}:{}"'.format(*groups[station]) if station in groups else ""
            where = f"position = [{9 * station}, {station * station}, 0]"
            return (
                f'{{ {where}, input = {{ kind = "live", station = {station}, sender = "{sender}"{named} }} }}'
            )

        path = self.dir / name
        path.write_text(
            f"latitude = 0\nlongitude = 0\nsample_rate = {self.rate}\ncentre_frequency = 150e6\n{more}\n"
            f"beams = [{{ ra = 0, dec = 0 }}]\nantennas = [{', '.join(antenna(*it) for it in listeners.items())}]\n"
        )
        return path

    def map(self, listeners, *flags, **more):
        """Returns each station's ports."""
        done = self.kahn("map", "--array", self.array_file(listeners, **more), "--json", *flags)
        routes = json.loads(done.stdout)["routes"]
        return {int(it): [int(at.split(":")[1]) for at in route["listeners"]] for it, route in routes.items()}

    def send(self, *settings, **more):
        self.senders.append(Antennas(*settings, rate=self.rate, **more))
        return self.senders[-1]

    def submit(self, name, stations, start, seconds=None, *flags, check=True):
        """A job that saves each antenna's samples as they are."""
        processes, channels = {}, []
        for station in stations:
            antenna = {"station": station, "sample_rate": self.rate, "start": start}
            antenna |= {"samples": seconds * self.rate} if seconds else {}
            processes[f"antenna_{station}"] = {"kind": "live", "size": self.rate // 5, "antenna": antenna}
            processes[f"out_{station}"] = {"kind": "sink"}
            channels.append({"from": f"antenna_{station}", "to": f"out_{station}"})
        network = {"name": name, "lockstep": True, "processes": processes, "channels": channels}
        return self.kahn("submit", self.network_file(network), *flags, check=check)

    def finishes(self, name, seconds):
        return comes_true(lambda: self.status(name)["state"] == "finished", seconds, 0.5)

    def output(self, name, station):
        return self.kahn("cat", name, f"out_{station}").stdout

    def judge(self, name, station, start):
        """The numbers, from the job's start, of saved frames that are zeros, and of those that are other bytes."""
        saved, zeros, wrong = self.output(name, station), [], []
        length = FRAME * self.rate // RATE
        for index in range(len(saved) // length):
            frame = saved[index * length : (index + 1) * length]
            if frame != samples(station, start * FPS + index) * (self.rate // RATE):
                (zeros if frame == bytes(length) else wrong).append(index)
        print(
            f"station {station}: {len(saved) // length} frames; zeros {spans(zeros)}; wrong {spans(wrong)}",
            flush=True,
        )
        return zeros, wrong

    def causes(self, name):
        return sorted(
            {
                f"{it['event']}: {it.get('cause', '')}"[:230]
                for it in self.events(name)
                if it["event"] in ("gap", "lost")
            }
        )
