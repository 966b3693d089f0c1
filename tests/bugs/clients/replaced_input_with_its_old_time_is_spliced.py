"""While a job waits to go on, its input is replaced by a corrected copy that has kept the modification time, as
`shutil.copystat`, `touch -r` or an archive with fixed times leave it. The job must not use a byte that has changed."""

import os
import shutil

import numpy as np
from _clients import Site, conclude, until

WORDS, RECORD = 2 << 20, 64 << 10
# Between the pieces that `identity` samples.
CORRECTED = WORDS - 2 * RECORD // 8


def attempt(keeps_time):
    with Site() as site:
        numbers = np.arange(WORDS, dtype="<u8")
        path = site.write("input.bin", numbers.tobytes())
        processes = {
            "in": {"kind": "read_records", "path": "input.bin", "size": RECORD},
            "out": {"kind": "sink"},
        }
        site.must("submit", site.network("job", processes))
        corrected = numbers.copy()
        corrected[CORRECTED] = 0
        draft = site.write("corrected.bin", corrected.tobytes())
        if keeps_time:
            shutil.copystat(path, draft)
        else:
            until(lambda: draft.touch() or draft.stat().st_mtime_ns != path.stat().st_mtime_ns)
        os.replace(draft, path)
        site.workers(1)
        code = site.kahn("wait", "job").returncode
        saved = np.frombuffer(site.must("cat", "job", "out"), "<u8")
        changed = np.count_nonzero(saved != numbers[: len(saved)])
        print(f"time kept: {keeps_time}, exit {code}, {len(saved)} words saved, {changed} changed")
        return changed


assert not attempt(False), "the control failed"
conclude(attempt(True) and "the job used a byte that had changed, and finished", "no changed byte was used")
