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
from _harness.antennas import (
    FPS,
    FRAME,
    OFFSET_BINARY,
    RATE,
    SECOND,
    ZEROS,
    Antennas,
    packet,
    samples,
    spans,
)
from _harness.etcd import Etcd
from _harness.ports import free_port
from _harness.processes import end
from _harness.sender import Sender, keep_time
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from _harness.waits import comes_true
from _harness.waits import sleep_until as until


class Cluster(Site):
    # A script may set this module's KAHN.
    binary = property(lambda _: KAHN)
    kahn = Site.call

    def __init__(self, workers, flags=(), etcd=False, start=True):
        super().__init__()
        self.folder = self.dir
        self.env |= {"KAHN_OWNER": str(os.getpid()), "KAHN_LOG": "info"}
        self.ports = [free_port() for _ in range(workers)]
        self.disks = [self.folder / f"disk{n}" for n in range(workers)]
        self.flags = [list(flags) or ["--disk-size", "512MiB"] for _ in range(workers)]
        self.workers, self.others, self.senders = {}, [], []
        self.with_etcd, self.starts = etcd, start

    def __enter__(self):
        try:
            if self.with_etcd:
                etcd = Etcd(self)
                self.etcd_line = etcd.line()
                self.etcd = self.spawn(self.etcd_line, "etcd")
                assert comes_true(
                    lambda: self.kahn("init", "--etcd", etcd.url, check=False).returncode == 0, 30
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
        self.children += {*self.workers.values(), *self.others} - set(self.children)
        super().__exit__()

    def spawn(self, line, name, **more):
        self.others.append(process := self.launch(*line, log=f"{name}.log", **more))
        return process

    def log(self, name):
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def start(self, *numbers, host="127.0.0.1", within=()):
        for n in numbers:
            flags = ["--listen", f"{host}:{self.ports[n]}", "--disk", self.disks[n], *self.flags[n]]
            self.workers[n] = self.launch_worker(*flags, within=within, log=f"worker{n}.log")

    def kill(self, *numbers, how=signal.SIGKILL):
        end(*map(self.workers.pop, numbers), how=how)

    def signal(self, how, *numbers):
        for n in numbers:
            self.workers[n].send_signal(how)

    def wipe(self, *numbers):
        for n in numbers:
            shutil.rmtree(self.disks[n])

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
        return self.kahn("submit", self.network_file(network), *flags, check=check)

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

    def reaches(self, name, states, seconds):
        return comes_true(lambda: self.status(name)["state"] in states.split(), seconds)

    def saved_seconds(self, name):
        return min(sink["saved_bytes"] for sink in self.status(name)["sinks"].values()) / SECOND

    def events(self, name, kind=None):
        return [event for event in super().events(name) if kind in (None, event["event"])]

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
