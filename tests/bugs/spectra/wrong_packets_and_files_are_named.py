"""Array files that cannot be right are refused with their cause, and leave the map as it is. So is a map that would change
what a night reads. Packets that do not fit the map are in the status, with their cause, and none of them is kept."""

import socket
import struct
import time

from _spectra import Engines, Night

from _harness.verdicts import verdict
from _harness.waits import comes_true


class Board(Engines):
    width, first_channel, channels, spectra = 25_000, 100, 20, 'format = "snap2"\nbits = 4'


def snap2(channel=100, signal=0, length=80, count=0):
    return struct.pack(">QLHHHHLLL", count, int(time.time()), 4, 4, 20, 20, 0, channel, signal) + bytes(
        length
    )


FILES = [
    ('"snap2"', '"snap3"', "only snap2, spead, vdif"),
    ('"snap2"', '"spead"', "needs `sync_time`"),
    ("bits = 4", "bits = 8", "`bits = 4`"),
    ("bits = 4", "bits = 4\nheap = [8, 256]", "has no `heap`"),
    ("25000.0", "23925.7813", "all of its digits"),
    ("channels = 20", "", "needs `channels`"),
    ("channels = 20", "channels = 5000", "from 2 to 4096"),
    ("channels = 20", "channels = 20\nsample_rate = 1e6", "`channels` times `channel_width`"),
    ('"live", sender = "127.0.0.1"', '"generator"', "which give samples"),
    ("first_channel = 100", "first_channel = 120", "the job takes 20 channels of 25000 Hz from channel 100"),
]
PACKETS = [
    (b"hello", "shorter than a SNAP2 header"),
    (snap2(length=79), "claims 20 channels of 4 inputs"),
    (snap2(channel=0), "it has channels 0 to 19"),
    (snap2(signal=64), "stations 64 to 67"),
    (snap2(count=2**62), "another `sync_time`"),
]

with Night() as night, socket.socket(type=socket.SOCK_DGRAM) as out:
    night.write_array(Board, 2)
    night.start_workers(3)
    good, wrong = (night.dir / "array.toml").read_text(), []
    mapped = night.call("map", "--array", "array.toml", "--json").stdout
    night.call("observe", "--array", "array.toml", "--name", "night", "--submit")
    for old, new, cause in FILES:
        (night.dir / "bad.toml").write_text(good.replace(old, new))
        done = night.call("map", "--array", "bad.toml", check=False)
        if done.returncode != 2 or cause not in done.said:
            wrong.append(f"{new!r} exits {done.returncode}: {done.said}")
    if night.call("map", "--json").stdout != mapped:
        wrong.append("the map has changed")

    def is_named(packet, cause):
        for address in night.workers:
            out.sendto(packet, ("127.0.0.1", int(address.split(":")[1])))
        return cause in night.call("status", "night").stdout.decode()

    for packet, cause in PACKETS:
        if not comes_true(lambda packet=packet, cause=cause: is_named(packet, cause), 15):
            wrong.append(f"the status does not say {cause!r}")
    if any(source["durable"] for source in night.status("night")["live_sources"].values()):
        wrong.append("something was kept")
    verdict("\n".join(wrong), f"{len(FILES)} files and {len(PACKETS)} packets were refused with their causes")
