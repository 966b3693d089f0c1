"""Times reading, feeding and each product, beside the plain command that moves the same bytes.

python benchmark.py SCRATCH [--observation STORE] [--megabytes N]
"""

import argparse
import resource
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np

import kahn
from kahn.radio import Observation, plots
from kahn.radio.filterbank import write_filterbanks
from kahn.radio.uvh5 import write_uvh5


@contextmanager
def timed(what: str, size: int) -> Iterator[None]:
    start = time.perf_counter()
    yield
    seconds, peak = time.perf_counter() - start, resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
    print(
        f"{what:32}{size / 1e6:10.1f} MB {seconds:7.3f} s {size / seconds / 1e6:6.0f} MB/s  peak {peak:.0f} MiB"
    )


def pipes(scratch: Path, megabytes: int) -> None:
    cluster, size = kahn.Cluster(scratch / "store"), megabytes * 1_000_000
    plain = ["bash", "-o", "pipefail", "-c"]
    operands = [cluster.binary.path, str(cluster.store), str(size)]
    jobs = []
    for name in ("plain", "python"):
        network = kahn.Network(name)
        network.chain(network.add("input", "live", size="512KiB"), network.add("out", "sink"))
        jobs.append(cluster.submit(network))
    with timed("head /dev/zero | kahn feed", size):
        subprocess.run(
            [*plain, 'head -c $2 /dev/zero | "$0" feed plain input --store "$1"', *operands], check=True
        )
    samples, job = np.ones(1_000_000, np.uint8), jobs[1]
    with timed("Feeder.write", size), job.feed("input") as feeder:
        for _ in range(megabytes):
            feeder.write(samples)
    jobs[0].cancel()
    with cluster.local_workers(1):
        job.wait()
    with timed("kahn cat | cat", size):
        subprocess.run([*plain, '"$0" cat python out --store "$1" | cat >/dev/null', *operands], check=True)
    with timed("Job.stream", size):
        assert sum(map(len, job.stream("out"))) == size
    with timed("Job.read", size):
        assert len(job.read("out")) == size
    with timed("Job.read, the last kilobyte", 1000):
        job.read("out", start=-1000)


def products(scratch: Path, store: str) -> None:
    observation = Observation(job := kahn.Cluster(store).job("observation"))
    sinks = observation.status.sinks
    for pattern in ("beam_", "visibilities_"):
        size = sum(sink.saved_bytes for name, sink in sinks.items() if name.startswith(pattern))
        with timed(f"kahn export {pattern}*", size):
            job.export(scratch / "raw", [f"{pattern}*"])
        shutil.rmtree(scratch / "raw")
        if pattern == "beam_":
            with timed("write_filterbanks", size):
                write_filterbanks(observation, scratch)
    with timed("write_uvh5", size):
        write_uvh5(observation, scratch / "out.uvh5")
    print(f"    the file has {(scratch / 'out.uvh5').stat().st_size / 1e6:.1f} MB")
    with timed("draw and save", size // observation.integrations):
        plots.save(plots.draw(observation), scratch / "out.png")
    with timed("Observation.visibilities", size // observation.integrations):
        observation.visibilities(0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scratch", help="a directory on the disk to measure")
    parser.add_argument("--observation", metavar="STORE", help="times its products, and not the pipes")
    parser.add_argument("--megabytes", type=int, default=2000, help="to feed and read")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.scratch) as scratch:
        if arguments.observation:
            products(Path(scratch), arguments.observation)
        else:
            pipes(Path(scratch), arguments.megabytes)


if __name__ == "__main__":
    main()
