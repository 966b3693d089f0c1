"""F-engines on loopback, a night of their spectra, and a correlator in NumPy that checks it."""

import json
import math
import multiprocessing
import random
import socket
import struct
import time
from fractions import Fraction

import numpy as np

from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.ports import free_port
from _harness.processes import end
from _harness.sender import keep_time
from _harness.site import Site
from _harness.waits import sleep_until, until

BLOCK = 1024
PERIOD = 2560
"""The spectra after which the values repeat."""
HELD_BACK = 0.05


def noise(channels, inputs, deviation, most):
    """`[spectrum][channel][input][real, imaginary]`, with a fifth of the power in common."""
    normal = np.random.default_rng(1).normal
    values = 2 * normal(size=(PERIOD, channels, inputs, 2)) + normal(size=(PERIOD, channels, 1, 2))
    return (values * deviation / math.sqrt(5)).round().clip(-most, most).astype(np.int8)


def nibbles(values):
    return (values[..., 0] << 4 | values[..., 1] & 15).astype(np.uint8)


class Engines:
    """A subclass sets these, and gives `packets`. Spectra are numbered from `zero`, a Unix second."""

    width: Fraction
    zero: int
    step: int
    """The spectra that are sent at once."""

    values: np.ndarray
    """What they send, as `noise` gives it."""
    first_channel, channels, scale, spectra = 0, 0, 0, ""
    loss = 0.002

    def packets(self, first):
        """Each datagram of a step, with its group's number, and the slices of spectra, channels and inputs that it has."""
        raise NotImplementedError

    def fates(self, first):
        """Each packet of a step, with a number that is under `loss` if it never leaves."""
        draw = random.Random(first).random
        return [(draw(), *packet) for packet in self.packets(first)]

    def send(self, addresses):
        """Besides its losses, one address misses 2% of the packets, 2% are overtaken, and 2% come twice."""
        keep_time()
        out, held = socket.socket(type=socket.SOCK_DGRAM), []
        out.bind(("127.0.0.1", 0))
        first = int((time.time() - self.zero) * self.width) // self.step * self.step
        while first := first + self.step:
            sleep_until(now := self.zero + float((first + self.step) / self.width))
            while held and held[0][0] < now:
                out.sendto(*held.pop(0)[1:])
            for fate, datagram, group, _ in self.fates(first):
                all_to = addresses(group)
                for number, to in enumerate(all_to if fate >= self.loss else []):
                    if fate > 0.96:
                        held.append((now + HELD_BACK, datagram, to))
                    if fate <= 0.98 and not (len(all_to) > 1 and int(fate * 150) == 10 + number):
                        out.sendto(datagram, to)

    def heard(self, first, blocks):
        """`[spectrum][channel][input]` from spectrum `first` on: whether it was sent."""
        start = first // self.step * self.step
        heard = np.ones((blocks * BLOCK + 2 * self.step, *self.values.shape[1:3]), bool)
        for step in range(start, first + blocks * BLOCK, self.step):
            for fate, _, _, place in self.fates(step):
                if fate < self.loss:
                    heard[step - start :][place] = False
        return heard[first - start :][: blocks * BLOCK]


class Board(Engines):
    """One SNAP2 board of four inputs and 32 channels, whose values do not matter."""

    width, zero, step, channels, loss = Fraction(196_000_000, 4 * 8192), int(time.time()), 32, 16, 0
    spectra = 'format = "snap2"\nbits = 4'

    def packets(self, first):
        for count in range(first, first + self.step):
            yield (
                struct.pack(">QLHHHHLLL", count, self.zero, 4, 4, 32, 32, 0, 0, 0) + bytes(range(128)),
                0,
                (),
            )


class Noisy(Board):
    """The same with noise."""

    values, scale, loss = noise(32, 4, 2.2, 7), 90, 0.0001
    payloads = tuple(it.tobytes() for it in nibbles(values))

    def stamp(self, count):
        return count

    def packets(self, first):
        for at, count in enumerate(range(first, first + self.step)):
            header = struct.pack(">QLHHHHLLL", self.stamp(count), self.zero, 4, 4, 32, 32, 0, 0, 0)
            yield header + self.payloads[count % PERIOD], 0, at


class Night(Site):
    def use_servers(self):
        etcd = Etcd(self).start()
        Minio(self).start()
        self.store = "s3://kahn/night"
        self.call("init", "--trusted-network", "--etcd", etcd.url)

    def write_array(self, engines, antennas, input="", more=""):
        places = ", ".join(f"{{ position = [{9 * n}, {n * n}, 0] }}" for n in range(antennas))
        (self.dir / "array.toml").write_text(
            f"""latitude = 37.24
longitude = -118.28
centre_frequency = 60e6
channels = {engines.channels}
polarisations = 2
integration_seconds = 1
beams = [{{ ra = 0, dec = 89 }}]
antennas = [{places}]
input = {{ kind = "live", sender = "127.0.0.1"{input} }}
{more}
[spectra]
channel_width = {float(engines.width)}
first_channel = {engines.first_channel}
{engines.spectra}
"""
        )

    def start_workers(self, count=4):
        self.workers = {}
        for number in range(count):
            address = f"127.0.0.1:{free_port()}"
            disk = "--disk", f"disk{number}", "--disk-size", "1GiB"
            self.workers[address] = self.launch_worker("--listen", address, *disk, memory="1GiB")
        self.await_workers(count)

    def listen(self, engines, *flags, groups=None):
        """Returns the listeners."""
        mapped = self.call("map", "--array", "array.toml", "--lateness", 1.5, "--json", *flags)
        listeners = json.loads(mapped.stdout)["routes"]["0"]["listeners"]
        ports = [("127.0.0.1", int(it.split(":")[1])) for it in listeners]
        sender = multiprocessing.get_context("fork").Process(
            target=engines.send, args=(groups or (lambda _: ports),), daemon=True
        )
        sender.start()
        return listeners

    def observe(self, seconds, kill=None):
        self.call("observe", "--array", "array.toml", "--name", "night", "--seconds", seconds, "--submit")
        if kill:
            until(lambda: self.saved("night", "beam_0"), 60, "the night saves")
            end(self.workers[kill])
        until(lambda: self.status("night")["state"] in ("finished", "failed"), 120, "the night ends", 0.5)
        self.call("export", "night", "out")

    def check(self, engines, is_lower=False):
        """What is wrong with the night, if anything, and what was seen."""
        read = lambda sink, dtype: np.fromfile(self.dir / "out" / f"{sink}.bin", dtype)
        manifest = json.loads(read("manifest", "u1").tobytes())
        inputs, channels = 2 * len(manifest["positions"]), engines.channels
        stations = [
            read(f"summed_{n // 10}", "u1").reshape(-1, min(10, inputs - n), channels)
            for n in range(0, inputs, 10)
        ]
        summed = np.concatenate(stations, axis=1).transpose(0, 2, 1).astype(bool)
        # The manifest's start alone says which spectrum is the first.
        blocks, first = len(summed), (Fraction(manifest["site"]["start"]) - engines.zero) * engines.width
        if abs(first - round(first)) > (0.02 if "sync_time" in engines.spectra else 0.5):
            return f"the night starts at spectrum {float(first)}", ""
        first, kept = round(first), np.arange(channels)[:: -1 if is_lower else 1] + engines.first_channel
        whole = engines.heard(first, blocks)[:, kept, :inputs].reshape(blocks, BLOCK, channels, inputs).all(1)
        if (summed & ~whole).any():
            return "a channel with a gap was summed", ""
        # The filter flags about one in 10,000 by chance, and the same values come again.
        if (whole & ~summed).mean() > 0.002 or whole.all() or whole.mean() < 0.5:
            return (
                f"{whole.mean():.2%} of the channels' blocks were sent whole, and {summed.mean():.2%} summed",
                "",
            )
        factor = np.float32(9) / (np.float32(16) * np.float32(14.277))
        parts = np.rint((engines.values[:, kept, :inputs] * np.float32(engines.scale)) * factor).astype(float)
        values = parts[..., int(is_lower)] + 1j * parts[..., int(not is_lower)]
        each, (i, j) = manifest["integration_blocks"], np.tril_indices(inputs)
        sums = np.zeros((-(-blocks // each), channels, len(i)), complex)
        for block in range(blocks):
            q = (values[(first + block * BLOCK + np.arange(BLOCK)) % PERIOD] * summed[block]).transpose(
                1, 2, 0
            )
            sums[block // each] += (q @ q.conj().transpose(0, 2, 1))[:, i, j]
        saved = np.stack([read(f"visibilities_{c}", "<c8").reshape(-1, len(i)) for c in range(channels)], 1)
        if not np.array_equal(saved, sums.astype(np.complex64)):
            return (
                f"{(saved != sums.astype(np.complex64)).mean():.1%} of the visibilities differ from NumPy's",
                "",
            )
        return (
            "",
            f"{saved.size} visibilities of {blocks} blocks are NumPy's, with {1 - summed.mean():.1%} left out",
        )
