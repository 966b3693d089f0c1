"""Times a NumPy function on 512 KiB tokens: in a plain loop, as a stage, and in Bytewax if that is installed.

python bench/python_stages.py [--function flag] [--threads 1 2 4] [--tokens 2000] [--repeats 3]

Each figure is the time between a run of a tenth of the tokens and a run of all, so starting up is left out. Every
thread has a stream of its own. The loop runs in as many processes at once, with the allocator set as for a stage.
"""

import argparse
import importlib.util
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from typing import Any

import kahn
import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]

TOKEN_BYTES = 512 << 10
SHAPE = (128, 1024, 2)
SETTINGS = {"MALLOC_MMAP_THRESHOLD_": "33554432", "MALLOC_TRIM_THRESHOLD_": "33554432"}
SETTINGS |= {"OPENBLAS_NUM_THREADS": "1"}


def flag(voltages: Array) -> Array:
    """Zeroes the channels whose spectral kurtosis is not that of noise."""
    power = np.square(voltages, dtype=np.float32).sum(axis=2)
    kurtosis = np.square(power).mean(axis=1) / np.square(power.mean(axis=1)) - 1
    return np.where((np.abs(kurtosis - 1) > 0.3)[:, None, None], np.int16(0), voltages)


def spectrum(voltages: Array) -> Array:
    """A spectrometer, whose output is as long as its input."""
    return np.square(np.abs(np.fft.fft(voltages.astype(np.float32).view(np.complex64)[..., 0]))).view(
        np.int16
    )


def negate(voltages: Array) -> Array:
    """Next to no work, which shows the cost of a firing."""
    return -voltages


FUNCTIONS: dict[str, Callable[[Array], Array]] = {"flag": flag, "spectrum": spectrum, "negate": negate}


class Apply(kahn.Stage):
    voltages = kahn.In(np.int16, SHAPE, element="u8")
    result = kahn.Out(np.int16, 2 * SHAPE[0] * SHAPE[1])
    avx512 = True

    def __init__(self, function: Callable[[Array], Array]) -> None:
        self.function = function

    def fire(self, state: object, voltages: Array) -> None:
        self.result.write(self.function(voltages).ravel())


def tokens_of(count: int) -> Iterator[Array]:
    """The first token of a `count` source, again and again."""
    words = np.arange(TOKEN_BYTES // 8, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    return (words.view(np.int16).reshape(SHAPE) for _ in range(count))


def in_a_loop(function: str, tokens: int, _: int) -> None:
    for token in tokens_of(tokens):
        FUNCTIONS[function](token)


def in_bytewax(function: str, tokens: int, threads: int) -> None:
    from bytewax import dataflow, inputs, operators, outputs, testing

    class Partition(inputs.StatelessSourcePartition):
        def __init__(self) -> None:
            self.tokens = tokens_of(tokens)

        def next_batch(self) -> list[Array]:
            return [next(self.tokens)]

    class Drain(outputs.StatelessSinkPartition):
        def write_batch(self, items: list[Array]) -> None:
            pass

    flow = dataflow.Dataflow("bench")
    source = type("Source", (inputs.DynamicSource,), {"build": lambda *_: Partition()})
    sink = type("Sink", (outputs.DynamicSink,), {"build": lambda *_: Drain()})
    results = operators.map("apply", operators.input("in", flow, source()), FUNCTIONS[function])
    operators.output("out", results, sink())
    testing.cluster_main(flow, [], 0, worker_count_per_proc=threads)


def in_kahn(function: str, tokens: int, threads: int) -> None:
    network = kahn.Network("bench")
    for n in range(threads):
        network.chain(
            network.add(f"source{n}", "count", tokens=1, size=TOKEN_BYTES),
            network.add(f"repeat{n}", "repeat", times=tokens),
            network.add(f"apply{n}", Apply(FUNCTIONS[function])),
            network.add(f"drop{n}", "slice", skip=tokens - 1),
            network.add(f"out{n}", "sink"),
        )
    with tempfile.TemporaryDirectory() as store:
        job = kahn.Cluster(store).run(network, workers=1, threads=threads)
        assert np.array_equal(job.read("out0", np.int16), FUNCTIONS[function](next(tokens_of(1))).ravel())


WAYS = {"loop": in_a_loop, "kahn": in_kahn, "bytewax": in_bytewax}


def seconds(way: str, function: str, tokens: int, threads: int) -> float:
    began = time.perf_counter()
    command = [sys.executable, __file__, f"--way={way}", f"--function={function}", f"--tokens={tokens}"]
    command += [f"--threads={threads}"]
    runs = [
        subprocess.Popen(command, env=os.environ | SETTINGS) for _ in range(threads if way == "loop" else 1)
    ]
    assert not any([run.wait() for run in runs])  # noqa: C419
    return time.perf_counter() - began


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--function", choices=FUNCTIONS, default="flag")
    parser.add_argument("--threads", type=int, nargs="+", default=[1, 2, 4])
    parser.add_argument("--tokens", type=int, default=2000, help="for each thread")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--way", choices=WAYS, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.way:
        return WAYS[options.way](options.function, options.tokens, options.threads[0])
    ways = [way for way in WAYS if way != "bytewax" or importlib.util.find_spec(way)]
    few = options.tokens // 10
    for threads in options.threads:
        times: dict[str, list[float]] = {way: [] for way in ways}
        for way in ways * options.repeats:
            short, long = (seconds(way, options.function, count, threads) for count in [few, options.tokens])
            times[way].append((long - short) / (options.tokens - few) * 1e6)
        for way, own in times.items():
            each, loop = statistics.median(own), statistics.median(times["loop"])
            print(
                f"{options.function} on {threads}: {way:8}{each:7.0f} µs a token ({min(own):.0f} to {max(own):.0f})"
                f"{threads * TOKEN_BYTES / each:7.0f} MB/s {each / loop - 1:+7.1%}",
                flush=True,
            )


if __name__ == "__main__":
    main()
