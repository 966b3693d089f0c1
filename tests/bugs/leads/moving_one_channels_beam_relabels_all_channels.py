"""`kahn set JOB beamformer_5 pointings.0=...` moves beam 0 in one channel of 64. From there on, the whole filterbank file is labelled with the
new direction, though its 63 other channels are the very bytes of a night in which nothing was moved.

Right: `set` or `filterbank` refuses, or no file whose channels mostly look one way is labelled with another. With --control all channels are moved."""

import numpy as np
from _leads import *

CHANNELS = 64
NIGHT = [
    "observe",
    "--antennas",
    4,
    "--channels",
    CHANNELS,
    "--seconds",
    6,
    "--integration",
    24,
    "--workers",
    1,
    "--threads",
    2,
]


def read(path):
    """A file's declination, and its powers."""
    head, body = path.read_bytes().split(b"HEADER_END", 1)
    return struct.unpack("<d", head.split(b"src_dej")[1][:8])[0], np.frombuffer(body, np.float32).reshape(
        -1, CHANNELS
    )


with Cluster() as site:
    site.env["KAHN"] = KAHN
    site.call(*NIGHT, "--name", "still")
    site.execute("kahn-products", "filterbank", "still", "still")
    first, still = read(site.dir / "still/beam_0.fil")
    night = site.launch(KAHN, *NIGHT, "--name", "moved", "--pace", 1)
    until(lambda: site.ask("cat", "moved", "beam_0", "--length", 4).stdout, 30, "the night saves")
    moved = site.ask(
        "set", "moved", "beamformer_*" if CONTROL else "beamformer_5", "pointings.0=[0.36,0.48,0.8]"
    )
    print("set exits", moved.returncode, moved.stdout.decode().strip(), moved.said)
    night.wait(60)
    print(site.execute("kahn-products", "filterbank", "moved", "moved", check=False).said)
    wrong = None
    for path in sorted(site.dir.glob("moved/beam_0*.fil")):
        label, powers = read(path)
        same = int((powers == still[-len(powers) :]).all(axis=0).sum())
        print(path.name, "has src_dej", label, "and the first was", first)
        if label != first and same > CHANNELS // 2:
            wrong = f"{path.name} says src_dej {label:.0f}, but {same} of its {CHANNELS} channels still look at {first:.0f}"
    verdict(wrong, "no file is labelled wrongly")
