"""Bytewax's side of `events.py`, for a Python that has it. It prints its seconds, and the sum of its results.

Recovery is on, with a snapshot each second. Its input and output are not durable.
"""

import json
import sys
import tempfile
import time
from collections.abc import Iterator
from datetime import timedelta
from pathlib import Path
from typing import Any

import numpy as np
from bytewax import dataflow, inputs, operators, outputs, recovery, testing
from bytewax.connectors.files import FileSource

ONE = np.uint64(1)
results: list[int] = []


class Total(outputs.StatelessSinkPartition):  # type: ignore[misc]
    def __init__(self, is_keyed: bool) -> None:
        self._is_keyed = is_keyed

    def write_batch(self, items: list[Any]) -> None:
        # Of a chain only the last token counts, as in kahn.
        if self._is_keyed:
            results.append(sum(item[1] for item in items))
        elif items:
            results[:] = [int(items[-1][0])]


def chain(flow: Any, count: str, size: str, depth: str) -> Any:
    words = int(size) // 8
    each = max(1, min(1000, (1 << 17) // words))

    def batches() -> Iterator[list[Any]]:
        for first in range(0, int(count), each):
            numbers = np.arange(first, min(first + each, int(count)), dtype=np.uint64)
            yield list(np.repeat(numbers, words).reshape(-1, words))

    made = batches()
    methods = {"next_batch": lambda _: next(made), "snapshot": lambda _: 0}
    part = type("Part", (inputs.StatefulSourcePartition,), methods)
    methods = {"list_parts": lambda _: ["all"], "build_part": lambda *_: part()}
    stream = operators.input("in", flow, type("In", (inputs.FixedPartitionedSource,), methods)())
    for stage in range(int(depth)):
        stream = operators.map(f"add{stage}", stream, lambda values: values + ONE)
    return stream


def keyed(flow: Any, path: str) -> Any:
    def add(total: int | None, event: dict[str, Any]) -> tuple[int, int]:
        total = (total or 0) + event["price"]
        return total, total

    events = operators.map("parse", operators.input("in", flow, FileSource(path)), json.loads)
    return operators.stateful_map("totals", operators.key_on("key", events, lambda it: it["user"]), add)


def main(work: str, *arguments: str) -> None:
    flow = dataflow.Dataflow("events")
    stream = keyed(flow, *arguments) if work == "keyed" else chain(flow, *arguments)
    sink = type("Out", (outputs.DynamicSink,), {"build": lambda *_: Total(work == "keyed")})
    operators.output("out", stream, sink())
    with tempfile.TemporaryDirectory() as folder:
        recovery.init_db_dir(Path(folder), 1)
        config, began = recovery.RecoveryConfig(Path(folder)), time.perf_counter()
        testing.run_main(flow, epoch_interval=timedelta(seconds=1), recovery_config=config)
        print(time.perf_counter() - began, sum(results))


if __name__ == "__main__":
    main(*sys.argv[1:])
