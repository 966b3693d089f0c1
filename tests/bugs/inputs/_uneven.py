"""Antennas behind a network that delays each packet by its own time, and three workers that listen to them."""

import hashlib
import socket
import struct
import time

from _harness.antennas import OFFSET_BINARY
from _harness.networks import network
from _harness.ports import free_port
from _harness.sender import keep_time
from _harness.site import Site
from _harness.waits import until

FPS, FRAME = 500, 1000
RATE = FPS * FRAME // 2


def samples(station, frame):
    return hashlib.shake_128(b"%d/%d" % (station, frame)).digest(FRAME)


def packet(station, frame):
    second, number = divmod(frame, FPS)
    words = second - 946_684_800 + 5, number, (32 + FRAME) // 8, 1 << 31 | 7 << 26 | station
    return struct.pack("<4I16x", *words) + samples(station, frame).translate(OFFSET_BINARY)


def night(seconds, delays, antennas=3):
    """`delays(station, index)` lists the seconds after which copies of a frame arrive. Frames count from the night's start.
    Gives antenna 0's frames that were sent and are not saved, and what the workers said that they dropped."""
    with Site() as site:
        ports = [free_port() for _ in range(3)]
        workers = [
            site.launch_worker(
                "--listen", f"127.0.0.1:{it}", "--disk", site.dir / str(it), "--disk-size", "512MiB"
            )
            for it in ports
        ]
        site.await_workers(3)
        site.call("map", "--antennas", antennas, "--senders", "127.0.0.1", "--sample-rate", RATE)
        start = int(time.time()) + 5
        antenna = {"station": 0, "sample_rate": RATE, "start": start, "samples": seconds * RATE}
        processes = {
            "antenna_0": {"kind": "live", "size": 50 * FRAME, "antenna": antenna},
            "out": {"kind": "sink"},
        }
        site.call("submit", site.network_file(network("night", processes, ["antenna_0>out"], lockstep=True)))
        plan = sorted(
            ((index + 1) / FPS + delay, station, index)
            for index in range(-2 * FPS, (seconds + 2) * FPS)
            for station in range(antennas)
            for delay in delays(station, index)
        )
        keep_time()
        worst = 0
        with socket.socket(type=socket.SOCK_DGRAM) as out:
            for due, station, index in plan:
                data = packet(station, start * FPS + index)
                if (wait := start + due - time.time()) > 0:
                    time.sleep(wait)
                for port in ports:
                    out.sendto(data, ("127.0.0.1", port))
                worst = max(worst, time.time() - start - due)
        print(f"the sender was at most {1000 * worst:.0f} ms late")
        assert worst < 0.15, "the sender was late"
        until(lambda: site.status("night")["state"] == "finished", 30, "the night ends", 0.5)
        saved = site.call("cat", "night", "out").stdout
        sent = sorted({index for _, station, index in plan if station == 0 and 0 <= index < seconds * FPS})
        lost = [it for it in sent if saved[it * FRAME :][:FRAME] != samples(0, start * FPS + it)]
        said = [line for line in workers[0].log.read_text().splitlines() if "dropped" in line]
        return lost, said


def spans(frames):
    runs = []
    for frame in frames:
        if runs and runs[-1][1] == frame:
            runs[-1][1] += 1
        else:
            runs.append([frame, frame + 1])
    text = ", ".join(f"{low / FPS:.3f}-{high / FPS:.3f} s" for low, high in runs[:6])
    return text + (f" and {len(runs) - 6} more" if len(runs) > 6 else "")
