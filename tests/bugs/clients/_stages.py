"""Running one Python stage between a `count` and a sink."""

import sys
import time

import numpy as np


def chain(site, name, code, copies=1, **count):
    site.write(f"{name}_stage.py", code)
    stages = {f"stage{n}": {"kind": "python", "file": f"{name}_stage.py"} for n in range(copies)}
    return site.network(name, {"n": {"kind": "count", **count}, **stages, "out": {"kind": "sink"}})


def run(site, name, code, copies=1, tokens=100):
    """The exit code, the numbers that were saved, and the seconds that it took."""
    file, began = chain(site, name, code, copies, tokens=tokens), time.monotonic()
    done = site.kahn("run", file, "--workers", 1, "--threads", 1)
    seconds = time.monotonic() - began
    print(
        f"{name}: exit {done.returncode} in {seconds:.1f} s",
        done.stderr.decode()[:600] * bool(done.returncode),
    )
    return done.returncode, saved(site, name), seconds


def saved(site, name):
    return np.frombuffer(site.kahn("cat", name, "out").stdout, np.uint64).tolist()


def control(holds):
    if not holds:
        print("the control failed")
        sys.exit(2)
