"""A short night on three listening workers, whose antenna 0 may have a wrong stamp on some packets."""

import json
import socket
import time

from _harness.antennas import FPS, FRAME, RATE, ZEROS, packet, samples
from _harness.ports import free_port
from _harness.site import Site
from _harness.waits import comes_true


def night(seconds, stamps, *, antennas=3, first=0, burst=1, clock_offset=0, others_first=-2 * FPS, lost=()):
    """Frames count from the night's start. Antenna 0 is switched on at frame `first`, and the others at `others_first`. `stamps` says which of
    antenna 0's frames have a wrong time, and by how many frames. Gives its gaps, its frames with other samples, and the gaps' causes."""
    with Site() as site:
        ports = [free_port() for _ in range(3)]
        for port in ports:
            site.launch_worker(
                "--listen",
                f"127.0.0.1:{port}",
                "--disk",
                site.dir / f"disk{port}",
                "--disk-size",
                "512MiB",
                log=f"{port}.log",
            )
        site.await_workers(3)
        listed = ", ".join(
            f'{{ position = [{9 * it}, {it * it}, 0], input = {{ kind = "live", sender = "127.0.0.1" }} }}'
            for it in range(antennas)
        )
        (array := site.dir / "array.toml").write_text(
            f"latitude = 0\nlongitude = 0\nsample_rate = {RATE}\ncentre_frequency = 150e6\nbeams = [{{ ra = 0, dec = 0 }}]\nantennas = [{listed}]\n"
        )
        site.call("map", "--array", array)
        began = int(time.time()) + 5
        start = began + clock_offset
        source = {
            "kind": "live",
            "size": RATE // 5,
            "antenna": {"station": 0, "sample_rate": RATE, "start": start, "samples": seconds * RATE},
        }
        network = {
            "name": "night",
            "lockstep": True,
            "processes": {"antenna_0": source, "out": {"kind": "sink"}},
            "channels": [{"from": "antenna_0", "to": "out"}],
        }
        site.call("submit", site.network_file(network))
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for index in range(min(first, others_first), (seconds + 3) * FPS):
                time.sleep(max(0, began + (index // burst + 1) * burst / FPS - time.time()))
                for station in range(antennas):
                    if index >= (others_first if station else first) and (station or index not in lost):
                        frame = start * FPS + index
                        data = (
                            packet(station, frame + (0 if station else stamps.get(index, 0)))[:32]
                            + packet(station, frame)[32:]
                        )
                        for port in ports:
                            sender.sendto(data, ("127.0.0.1", port))
        assert comes_true(lambda: site.status("night")["state"] == "finished", 30, 0.5), json.dumps(
            site.status("night")
        )[:400]
        saved = site.call("cat", "night", "out").stdout
        frames = [saved[index * FRAME :][:FRAME] for index in range(seconds * FPS)]
        gaps = [index for index, it in enumerate(frames) if it == ZEROS and index >= first]
        wrong = [
            index for index, it in enumerate(frames) if it not in (ZEROS, samples(0, start * FPS + index))
        ]
        return (
            gaps,
            wrong,
            sorted({it.get("cause", "") for it in site.events("night") if it["event"] == "gap"}),
        )
