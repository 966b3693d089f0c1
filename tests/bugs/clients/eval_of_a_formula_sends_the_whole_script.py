"""A stage evaluates a formula with `eval(text, {"x": x})`, which can see none of its file's globals. The file's other functions are sent with it
all the same, and so are the globals that those use. So the job is refused if an unused `main` has a local import or a lock, and it cannot be
resumed if `main` uses the script's starting time.

Right: the jobs finish and can be submitted again, as on df82f81. Control: the same files, with no `eval`."""

from _clients import Site, conclude
from _stages import control, run

STAGE = """
import threading
import time

import kahn
import numpy as np

BEGAN, PRINTING = time.time(), threading.Lock()


class Formula(kahn.Stage):
    values = kahn.In(np.uint64)
    result = kahn.Out(np.uint64, shape=1)

    def fire(self, state, values):
        x = int(values[0])
        self.result.write(FORMULA)


def main():
    BODY
"""
BODIES = {"clock": "print(time.time() - BEGAN)", "lock": "PRINTING.acquire()", "import": "import plots"}


def failures(site, prefix, formula):
    def works(name, body):
        code = STAGE.replace("FORMULA", formula).replace("BODY", body)
        return all(run(site, prefix + name, code)[:2] == (0, list(range(0, 200, 2))) for _ in range(2))

    return [name for name, body in BODIES.items() if not works(name, body)]


with Site() as site:
    site.write("plots.py", "")
    control(not failures(site, "control_", "2 * x"))
    failed = failures(site, "eval_", 'eval("2 * x", {"x": x})')
conclude(failed and f"code that the stage never runs had it refused: {failed}", "all finish, twice")
