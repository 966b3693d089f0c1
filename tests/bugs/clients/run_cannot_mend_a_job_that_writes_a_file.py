"""`kahn run` of a job with a `write_file` fails, and the user corrects a stage. `kahn run --mend` must finish the job."""

import numpy as np
from _clients import Site, conclude
from _stages import control

TOKENS = 200
STAGE = """
import kahn
import numpy as np


class Stage(kahn.Stage):
    values = kahn.In(np.uint64)
    out = kahn.Out(np.uint64)

    def fire(self, state, values):
        assert values[0] != {bad}
        self.out.write(values)
"""


def is_mended(case):
    with Site() as site:
        processes = {
            "n": {"kind": "count", "tokens": TOKENS},
            "stage": {"kind": "python", "file": "stage.py"},
            "out": {"kind": "write_file", "path": "out.bin"},
        }
        network, file = site.network("job", processes), site.dir / "out.bin"
        right = np.arange(TOKENS, dtype="<u8").tobytes()
        if case == "failed on a copy of an earlier result":
            file.write_bytes(right)
        site.write("stage.py", STAGE.format(bad=100))
        assert site.kahn("run", network, "--workers", 1).returncode == 1
        if case == "failed, and the label deleted":
            (site.dir / ".out.bin.kahn").unlink()
        site.write("stage.py", STAGE.format(bad=TOKENS + 1))
        done = site.kahn("run", network, "--mend", "--workers", 1)
        print(f"{case}: exit {done.returncode}", done.stderr.decode()[-300:] * bool(done.returncode))
        return done.returncode == 0 and file.read_bytes() == right


control(is_mended("failed"))
cases = ["failed, and the label deleted", "failed on a copy of an earlier result"]
conclude("; ".join(case for case in cases if not is_mended(case)), "each was mended")
