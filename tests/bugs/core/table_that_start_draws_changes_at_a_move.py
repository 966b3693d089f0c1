"""A stage's `start` draws a dither from NumPy's global generator, which the script seeds at its top, and keeps it on `self`.
It is first used at the hundredth firing. The stage must be refused, or the dither must outlast a move. The control has none."""

import json
import subprocess
import time
from pathlib import Path

import numpy as np
from _core import KAHN, Cluster, Net, verdict

STAGE = """
import kahn
import numpy as np

np.random.seed(1)

class Dither(kahn.Stage):
    values = kahn.In(np.uint64, 1)
    out = kahn.Out(np.uint64, 1)

    def start(self, state):
        self.dither = int(np.random.randint(1 << 30))
        state.seen = 0

    def fire(self, state, values):
        state.seen += 1
        if state.seen % 100 == 0:
            self.out.write(self.dither)
"""


def dithers(moves):
    with Cluster() as cluster:
        file = Path(cluster.dir, "dither.py")
        file.write_text(STAGE)
        worker = cluster.worker("1GiB", extra=["--allow-programs"])
        n = Net()
        n.chain(n.p("in", "live"), n.p("dither", "python", file=str(file)), n.p("out", "sink"))
        if (submitted := cluster.submit(n)).returncode:
            print(submitted.stderr.strip())
            return set()
        feed = [KAHN, "feed", "j", "in", "--store", cluster.store]
        subprocess.run([*feed, "--keep-open"], input=bytes(800), check=True)
        while not (status := cluster.status())["sinks"]["out"]["saved_bytes"] and status["state"] != "failed":
            time.sleep(0.2)
        if moves:
            cluster.worker("1GiB", extra=["--allow-programs"])
            while len(json.loads(cluster.kahn("workers", "--json").stdout)["workers"]) < 2:
                time.sleep(0.2)
            worker.terminate()
            worker.wait()
        subprocess.run(feed, input=bytes(1600), capture_output=True, check=False)
        status = cluster.wait()
        saved = np.frombuffer(cluster.kahn("cat", "j", "out", text=False).stdout, np.uint64).tolist()
        print(f"moved: {moves}: {status['state']} ({status['cause']}), {saved}")
        return set(saved)


control, found = dithers(False), dithers(True)
assert len(control) <= 1, "the control failed"
verdict(len(found) <= 1, f"the job has used {len(found)} dithers")
