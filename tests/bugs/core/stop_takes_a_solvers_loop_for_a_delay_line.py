"""`stop` must let a loop of live input drain, or say that it gave up. Two loops that drain pass for delay lines, which don't.

In "solver", a Python stage takes requests and sends each round again until it is done. In "sum", a `zip` folds two tokens into
one, so the last token out is the total. What is saved must be what a job saves that nobody stops. The second control is stopped
too, and has a `repeat` of one copy in its loop, which changes no token.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from _core import KAHN, Cluster, Net, verdict

SOLVER = """
import kahn
import numpy as np

class Solver(kahn.Stage):
    request = kahn.In(np.uint64, 1, may_end=True)
    back = kahn.In(np.uint64, 1)
    tick = kahn.In(np.uint64, 1)
    again = kahn.Out(np.uint64, 1)
    done = kahn.Out(np.uint64, 1)

    def start(self, state):
        state.open, state.has_all = 0, False

    def reads(self, state):
        return [self.tick, self.back if state.has_all or state.open == 32 else self.request]

    def fire(self, state, request, back, tick):
        if request is not None:
            state.open += 1
            self.again.write(request)
        elif back is None:
            state.has_all = True
        elif back[0] % 4:
            self.again.write(back)
        else:
            state.open -= 1
            self.done.write(back)
        if state.has_all and not state.open:
            raise kahn.End
"""
FED = np.arange(101, 165, 4, dtype=np.uint64)


def run(shape, case):
    name = f"{shape}_{case}"
    n = Net(name)
    n.p("input", "live"), n.p("clock", "count", rate=5), n.p("out", "sink")
    if shape == "solver":
        n.chain("input", n.p("entry", "python", file=str(solver)), n.p("step", "add"))
        n.c("clock", "entry.2")
        n.c("entry.1", "out")
    else:
        n.chain("input", n.p("entry", "gather", counts=[1000, 1]), n.p("fold", "zip", counts=[2, 1]))
        n.chain("fold", n.p("step", "fork"))
        n.c("clock", "fold.1")
        n.c("step.1", "out")
    n.chain("step", *[n.p("same", "repeat", times=1) for _ in range(case == "repeat")], "entry.1")
    assert cluster.submit(n).returncode == 0
    fed = FED[: 8 if shape == "solver" else 16].tobytes()
    subprocess.run([KAHN, "feed", name, "input", "--store", cluster.store], input=fed, check=True)
    if case != "unstopped":
        cluster.kahn("stop", name, timeout=80)
    code = cluster.kahn("wait", name, timeout=80).returncode
    is_told = any("passed over" in str(event.get("cause")) for event in cluster.events(name))
    saved = cluster.kahn("cat", name, "out", text=False).stdout
    print(f"{name}: exit {code}, {len(saved) // 8} tokens, gave up aloud: {is_told}")
    return saved


with Cluster() as cluster, ThreadPoolExecutor(6) as pool:
    solver = Path(cluster.dir, "solver.py")
    solver.write_text(SOLVER)
    cluster.worker("1GiB", extra=["--allow-programs"])
    shapes = ["solver", "sum"]
    runs = {(s, case): pool.submit(run, s, case) for s in shapes for case in ("unstopped", "repeat", "plain")}
    saved = {key: future.result() for key, future in runs.items()}
assert all(saved[s, "unstopped"] == saved[s, "repeat"] != b"" for s in shapes), "the control failed"
wrong = [s for s in shapes if saved[s, "plain"] != saved[s, "unstopped"]]
verdict(not wrong, f"the loops whose live input a stop has dropped: {wrong}")
