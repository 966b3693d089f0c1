"""A stage uses `from scipy.special import erf`. The only worker has another build of SciPy than the submitter.
Right: the job waits, and its cause names SciPy, as it does if the stage says `import scipy.special`."""

import os
import time
from importlib import metadata

from _clients import Site, conclude

STAGE = """
import kahn
import numpy as np
{imports}

class Erf(kahn.Stage):
    values = kahn.In(np.uint64)
    out = kahn.Out(np.float64)

    def fire(self, state, values):
        self.out.write({function}(values / 4))
"""


def trial(imports, function):
    with Site() as site:
        # The worker finds this record first, so to kahn it has SciPy 0.1.
        site.write("older/scipy-0.1.dist-info/METADATA", "Metadata-Version: 2.1\nName: scipy\nVersion: 0.1\n")
        usual = dict(site.env)
        paths = [str(site.dir / "older"), usual.get("PYTHONPATH")]
        site.env["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
        site.workers(1)
        site.env = usual
        site.write("stage.py", STAGE.format(imports=imports, function=function))
        processes = {
            "numbers": {"kind": "count", "tokens": 4},
            "erf": {"kind": "python", "file": "stage.py"},
            "out": {"kind": "sink"},
        }
        site.must("submit", site.network("job", processes))
        deadline = time.monotonic() + 20
        while "scipy" not in str((status := site.status("job")).get("cause")):
            if status["state"] == "finished" or time.monotonic() > deadline:
                break
            time.sleep(0.2)
        print(f"{imports}: {status['state']}; {status.get('cause')}")
        return site.saved("job")


assert not trial("import scipy.special", "scipy.special.erf"), "the control failed"
conclude(
    trial("from scipy.special import erf", "erf")
    and f"a job that was submitted with SciPy {metadata.version('scipy')} ran on a worker with another",
    "the job waited for a like worker",
)
