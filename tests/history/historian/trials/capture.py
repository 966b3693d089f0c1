"""Antennas that can't resend. The sender is the check's own, written from the VDIF standard."""

import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from .. import garbage, memory
from ..evidence import Evidence, Findings, at_most
from ..hosts import CLIENT, Hosts, run
from ..workload import Job
from .site import Site, comes_true

STATIONS, SECONDS, DESTROYED_AT = 3, 9, 4
FRAME_SAMPLES, FRAMES_A_SECOND = 500, 100
FRAME_BYTES = 2 * FRAME_SAMPLES
PORT, STRANGER = 7500, "10.0.0.253"
UNIX_SECOND_OF_2000 = 946_684_800
# VDIF counts every second since its epoch, and Unix time leaves these out.
LEAP_SECONDS_SINCE_2000 = 5
CAPTURE_MIB = 64
OFFSET_BINARY = bytes((code + 128) % 256 for code in range(256))


def packet(station: int, start: int, index: int, samples: bytes) -> bytes:
    """Thread 0, with one complex channel of 8 bits."""
    second, frame = divmod(index, FRAMES_A_SECOND)
    seconds = start + second - UNIX_SECOND_OF_2000 + LEAP_SECONDS_SINCE_2000
    words = seconds, frame, (32 + len(samples)) // 8, 1 << 31 | 7 << 26 | station
    return struct.pack("<4I16x", *words) + samples.translate(OFFSET_BINARY)


class Antennas:
    """Sends every packet to two captures, badly, and keeps what the journal should then hold."""

    def __init__(self, survivor: str, victim: str, start: int) -> None:
        self.survivor, self.victim, self.start = survivor, victim, start
        self.dice = Random(survivor)
        self.right = [bytearray() for _ in range(STATIONS)]
        self.gap_bytes = [0] * STATIONS
        self.listed, self.stranger = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
        self.stranger.bind((STRANGER, 0))
        self.overtaken: list[tuple[bytes, tuple[str, int]]] = []

    def send_frame(self, station: int, index: int) -> None:
        samples = self.dice.randbytes(FRAME_BYTES)
        choices = [[self.survivor, self.victim]] * 16 + [[self.survivor], [self.survivor] * 2]
        second = index / FRAMES_A_SECOND
        if 0.5 < second < SECONDS - 1:
            choices.append([])
        # A packet that reaches only the victim is safe once it has had time to be journalled.
        if second < DESTROYED_AT - 2:
            choices.append([self.victim])
        receivers = self.dice.choice(choices)
        self.right[station] += samples if receivers else bytes(FRAME_BYTES)
        self.gap_bytes[station] += 0 if receivers else FRAME_BYTES
        forged = packet(station, self.start, index, self.dice.randbytes(FRAME_BYTES))
        for host in self.survivor, self.victim:
            self.stranger.sendto(forged, (host, PORT))
            noise = self.dice.choice([self.dice.randbytes(len(forged)), forged])
            self.listed.sendto(noise[: self.dice.randrange(len(noise))], (host, PORT))
        for host in receivers:
            datagram = packet(station, self.start, index, samples), (host, PORT)
            if self.dice.random() < 0.05:
                self.overtaken.append(datagram)
            else:
                self.listed.sendto(*datagram)

    def send(self, seconds: range) -> None:
        for index in range(seconds.start * FRAMES_A_SECOND, seconds.stop * FRAMES_A_SECOND):
            time.sleep(max(0, self.start + index / FRAMES_A_SECOND - time.time()))
            for station in range(STATIONS):
                self.send_frame(station, index)
            while self.overtaken and index % 5 == 4:
                self.listed.sendto(*self.overtaken.pop())


def observe(site: Site, pair: list[str], doomed: int) -> list[Evidence]:
    site.folder.mkdir()
    site.submit()
    victim, survivor = pair[doomed], pair[1 - doomed]
    site.worker(survivor)
    start = int(time.time()) + 4
    flags = f"--senders {CLIENT} --stations 0-{STATIONS - 1} --sample-rate {FRAME_SAMPLES * FRAMES_A_SECOND}"
    flags += f" --start {start} --seconds {SECONDS} --memory 16MiB"
    captures = {
        host: site.serve(
            host, "capture", "sky", *f"--listen {host}:{PORT} --peer {peer}:{PORT} {flags}".split()
        )
        for host, peer in (pair, pair[::-1])
    }
    antennas = Antennas(survivor, victim, start)
    with ThreadPoolExecutor() as pool:
        connections = pool.submit(garbage.send, [(host, PORT) for host in pair], 5, Random(doomed))
        antennas.send(range(DESTROYED_AT))
        peak = max(memory.peak_of(capture.process) or 2**40 for capture in captures.values())
        site.hosts.cut([victim], [survivor, CLIENT])
        captures[victim].kill()
        antennas.send(range(DESTROYED_AT, SECONDS))
    evidence = [site.reaches("finished"), Evidence(connections.result() > 0, "no garbage reached a capture")]
    evidence.append(at_most(peak / 2**20, CAPTURE_MIB, "a capture's peak MiB under garbage"))
    for station, right in enumerate(antennas.right):
        saved = site.ask("cat", f"out_{station}").stdout
        frames = [slice(at, at + FRAME_BYTES) for at in range(0, max(len(right), len(saved)), FRAME_BYTES)]
        wrong = [index for index, frame in enumerate(frames) if saved[frame] != right[frame]]
        what = f"station {station} in {site.folder}"
        evidence.append(Evidence(not wrong, f"{what} has {len(wrong)} wrong frames, from {wrong[:10]}"))
        gaps = site.status()["live_sources"][f"antenna_{station}"]["gap_bytes"], antennas.gap_bytes[station]
        evidence.append(Evidence(gaps[0] == gaps[1], f"{what} counts {gaps[0]} bytes of gaps, not {gaps[1]}"))
    ended = comes_true(lambda: captures[survivor].process.poll() == 0)
    return [*evidence, Evidence(ended, f"the capture on {survivor} did not exit 0")]


def capture_survives_a_machine(kahn: str, hosts: Hosts, folder: Path) -> Findings:
    """Each capture of a pair is destroyed in turn, since one of the two may matter more."""
    job = Job("sky", seconds=0, rate=0, workers=1)
    for station in range(STATIONS):
        job.add(f"antenna_{station}", "live", 0, size=4096)
        job.add(f"out_{station}", "sink", 0)
        job.connect(f"antenna_{station}->out_{station}")
    run("ip", "address", "add", f"{STRANGER}/24", "dev", "hub")
    for doomed in range(2):
        pair = [hosts.add(10 * doomed + number) for number in (1, 2)]
        yield from observe(Site(kahn, hosts, folder / f"destroying-{doomed}", job), pair, doomed)
