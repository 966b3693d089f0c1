"""Times a NumPy function on 512 KiB tokens: in a plain loop, as a stage, and in Bytewax if that is installed.

python bench/python_stages.py [--function flag] [--threads 1 2 4] [--tokens 2000] [--repeats 3]

Every thread has a stream of its own, and the loop runs in as many processes at once, with the allocator set as for a
stage. The time is noted after every 100 tokens of a stream, and each figure is the median of those laps.
"""

import argparse
import importlib.util
import itertools
import os
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from types import SimpleNamespace
from typing import Any

import kahn
import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]

TOKEN_BYTES = 512 << 10
LAP_TOKENS = 100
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
    spectra = np.fft.fft(voltages.astype(np.float32).view(np.complex64), axis=1)
    return np.square(np.abs(spectra)).view(np.int16)


def negate(voltages: Array) -> Array:
    """Next to no work, which shows the cost of a firing."""
    return -voltages


FUNCTIONS: dict[str, Callable[[Array], Array]] = {"flag": flag, "spectrum": spectrum, "negate": negate}


def apply(function: Callable[[Array], Array], token: Array, count: int, laps: str) -> Array:
    if count % LAP_TOKENS == 0:
        with open(laps, "a") as file:
            print(threading.get_native_id(), time.perf_counter(), file=file)
    return function(token)


class Apply(kahn.Stage):
    voltages = kahn.In(np.int16, SHAPE, element="u8")
    result = kahn.Out(np.int16, SHAPE)
    avx512 = True

    def __init__(self, function: str, laps: str) -> None:
        self.function, self.laps = FUNCTIONS[function], laps

    def start(self, state: SimpleNamespace) -> None:
        state.count = 0

    def fire(self, state: SimpleNamespace, voltages: Array) -> None:
        state.count += 1
        self.result.write(apply(self.function, voltages, state.count, self.laps))


def tokens_of(count: int) -> Iterator[tuple[Array, int]]:
    """The first token of a `count` source, again and again, with its number."""
    words = np.arange(TOKEN_BYTES // 8, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    return zip(itertools.repeat(words.view(np.int16).reshape(SHAPE)), range(1, count + 1))


def in_a_loop(function: str, tokens: int, _: int, laps: str) -> None:
    for token, count in tokens_of(tokens):
        apply(FUNCTIONS[function], token, count, laps)


def in_bytewax(function: str, tokens: int, threads: int, laps: str) -> None:
    from bytewax import dataflow, inputs, operators, outputs, testing

    class Partition(inputs.StatelessSourcePartition):
        def __init__(self) -> None:
            self.tokens = tokens_of(tokens)

        def next_batch(self) -> list[tuple[Array, int]]:
            return [next(self.tokens)]

    class Drain(outputs.StatelessSinkPartition):
        def write_batch(self, items: list[Array]) -> None:
            pass

    flow = dataflow.Dataflow("bench")
    source = type("Source", (inputs.DynamicSource,), {"build": lambda *_: Partition()})
    sink = type("Sink", (outputs.DynamicSink,), {"build": lambda *_: Drain()})
    results = operators.map(
        "apply",
        operators.input("in", flow, source()),
        lambda item: apply(FUNCTIONS[function], item[0], item[1], laps),
    )
    operators.output("out", results, sink())
    testing.cluster_main(flow, [], 0, worker_count_per_proc=threads)


def in_kahn(function: str, tokens: int, threads: int, laps: str) -> None:
    network = kahn.Network("bench")
    for n in range(threads):
        network.chain(
            network.add(f"source{n}", "count", tokens=1, size=TOKEN_BYTES),
            network.add(f"repeat{n}", "repeat", times=tokens),
            network.add(f"apply{n}", Apply(function, laps)),
            network.add(f"drop{n}", "slice", skip=tokens - 1),
            network.add(f"out{n}", "sink"),
        )
    with tempfile.TemporaryDirectory() as store:
        job = kahn.Cluster(store).run(network, workers=1, threads=threads)
        assert np.array_equal(job.read("out0", np.int16), FUNCTIONS[function](next(tokens_of(1))[0]).ravel())


WAYS = {"loop": in_a_loop, "kahn": in_kahn, "bytewax": in_bytewax}


def microseconds(way: str, function: str, tokens: int, threads: int) -> list[float]:
    """For a token, in each lap of each thread."""
    with tempfile.NamedTemporaryFile("r") as laps:
        command = [sys.executable, __file__, f"--way={way}", f"--function={function}", f"--tokens={tokens}"]
        command += [f"--threads={threads}", f"--laps={laps.name}"]
        count = threads if way == "loop" else 1
        for run in [subprocess.Popen(command, env=os.environ | SETTINGS) for _ in range(count)]:
            assert run.wait() == 0
        ids, times = np.loadtxt(laps.name, unpack=True)
    assert len(set(ids)) == threads, "some streams shared a thread"
    return [lap / LAP_TOKENS * 1e6 for own in set(ids) for lap in np.diff(times[ids == own])]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--function", choices=FUNCTIONS, default="flag")
    parser.add_argument("--threads", type=int, nargs="+", default=[1, 2, 4])
    parser.add_argument("--tokens", type=int, default=2000, help="for each thread")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--way", choices=WAYS, help=argparse.SUPPRESS)
    parser.add_argument("--laps", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.way:
        return WAYS[options.way](options.function, options.tokens, options.threads[0], options.laps)
    ways = [way for way in WAYS if way != "bytewax" or importlib.util.find_spec(way)]
    for threads in options.threads:
        times: dict[str, list[float]] = {way: [] for way in ways}
        for way in ways * options.repeats:
            times[way] += microseconds(way, options.function, options.tokens, threads)
        for way, own in times.items():
            each, loop = statistics.median(own), statistics.median(times["loop"])
            low, _, high = statistics.quantiles(own)
            print(
                f"{options.function} on {threads}: {way:8}{each:7.0f} µs a token (quartiles {low:.0f}, {high:.0f})"
                f"{threads * TOKEN_BYTES / each:7.0f} MB/s {each / loop - 1:+7.1%}",
                flush=True,
            )


if __name__ == "__main__":
    main()
