"""A Python stage stamps each token with a number from a file, which is another after a crash. A fork gives the tokens to `first`, which
ends, and to `second`, which gets none of them before the crash. The two must then hold the same bytes, or the job must fail."""

import time
from pathlib import Path

from _changes import Cluster, network

STAGE = """
import kahn
import numpy as np

class Stamp(kahn.Stage):
    numbers = kahn.In(np.uint64)
    stamped = kahn.Out(np.uint64, shape=8192)

    def __init__(self, path):
        self.path = path

    def fire(self, state, numbers):
        with open(self.path) as file:
            self.stamped.write(np.full(8192, int(file.read()), np.uint64))
"""


def trial(tokens, source, pause):
    with Cluster(1, ["--allow-programs"]) as cluster:
        stamp, stage = Path(cluster.path("stamp")), Path(cluster.path("stage.py"))
        stamp.write_text("1")
        stage.write_text(STAGE)
        processes = {
            "src": {"kind": "count", "tokens": tokens, **source},
            "stamp": {"kind": "python", "file": str(stage), "parameters": {"path": str(stamp)}},
            "both": {"kind": "fork"},
            "first": {"kind": "sink"},
            "gate": {"kind": "live"},
            "late": {"kind": "select"},
            "second": {"kind": "sink"},
        }
        channels = ["src>stamp", "stamp>both", "both.0>first", "gate>late.0", "both.1>late.1", "late>second"]
        cluster.submit(network("job", processes, channels, capacity="32MiB"))
        cluster.until(lambda: cluster.saved("job", "first") == 65536 * tokens, step=0.01)
        time.sleep(pause)
        cluster.kill_workers()
        stamp.write_text("2")
        cluster.run("feed", "job", "gate", input=bytes(8 * tokens))
        cluster.start_worker()
        end = cluster.run("wait", "job", check=False)
        is_same = cluster.cat("job", "first") == cluster.cat("job", "second")
    print(f"wait exits {end.returncode}; the sinks are the same: {is_same}", end.text)
    return (
        [] if end.returncode or is_same else ["the job finished with other tokens in each branch of a fork"]
    )
