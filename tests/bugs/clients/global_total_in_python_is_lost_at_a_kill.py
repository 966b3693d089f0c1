"""A Python stage keeps its total in a global variable, against the manual, and writes it only in `finish`. Its worker is killed after a
checkpoint. Right: the total is whole, or the job fails. The control keeps it in `state`."""

import numpy as np
from _clients import Site, conclude, until

STAGE = """
import kahn
import numpy as np

seen = set()


class Distinct(kahn.Stage):
    values = kahn.In(np.uint64)
    total = kahn.Out(np.uint64, shape=1)

    def start(self, state):
        state.seen = set()

    def fire(self, state, values):
        SEEN.add(int(values[0]))

    def finish(self, state):
        self.total.write(len(SEEN))
"""


def trial(kept):
    with Site() as site:
        site.write("stage.py", STAGE.replace("SEEN", kept))
        source, stage = {"kind": "live", "size": 8}, {"kind": "python", "file": "stage.py"}
        (worker,) = site.workers(1)
        site.must("submit", site.network("job", {"n": source, "count": stage, "out": {"kind": "sink"}}))
        numbers = np.arange(200, dtype="<u8").tobytes()
        site.must("feed", "job", "n", "--keep-open", input=numbers[:800])
        until(
            lambda: (
                (now := site.status("job"))["state"] == "failed" or now["live_sources"]["n"]["trimmed"] == 800
            )
        )
        worker.kill()
        site.worker()
        site.kahn("feed", "job", "n", "--offset", 800, input=numbers[800:])
        code = site.kahn("wait", "job").returncode
        saved = np.frombuffer(site.must("cat", "job", "out"), np.uint64).tolist()
        print(f"{kept}: exit {code}, saved {saved}; {site.status('job').get('cause')}")
        return code, saved


assert trial("state.seen") == (0, [200]), "the control failed"
code, saved = trial("seen")
conclude(
    code == 0 and saved != [200] and f"exit 0, and it saved {saved}, not [200]", "no wrong total was saved"
)
