"""Small DADA files of one complex channel, and what the `recording` kind makes of them."""

import numpy as np

from _harness.networks import network


def samples(count, seed=1):
    """None is zero, so a gap can be told from them."""
    return np.random.default_rng(seed).integers(1, 100, (count, 2)).astype(np.int8)


def header(offset, size):
    keys = {
        "HDR_VERSION": "1.0",
        "HDR_SIZE": 4096,
        "FILE_SIZE": size,
        "OBS_OFFSET": offset,
        "NBIT": 8,
        "NDIM": 2,
    }
    keys |= {"UTC_START": "2027-01-05-14:00:00", "NPOL": 1, "NCHAN": 1, "TSAMP": 0.4, "BW": 2.5, "FREQ": 150}
    return "".join(f"{key} {value}\n" for key, value in keys.items()).encode().ljust(4096, b"\0")


def part(site, offset, number=0):
    return site.dir / f"2027-01-05-14:00:00_{offset:016}.{number:06}.dada"


def play(site, path):
    """The finished `kahn run`, and the samples that it saved."""
    processes = {"file": {"kind": "recording", "path": str(path)}, "out": {"kind": "sink"}}
    done = site.call(
        "run", site.network_file(network("play", processes, ["file>out"])), "--workers", 1, check=False
    )
    return done, np.frombuffer(site.call("cat", "play", "out", check=False).stdout, np.int8).reshape(-1, 2)
