"""A program fills a file through `np.memmap`, submits a job that reads it, and fills it again through the same map. The manual
says that the job fails before it uses a byte that has changed. It saves old and new records spliced, with exit 0: writing to a
page that is already dirty leaves the file's times alone. Right: the job fails, or saves the old records. The control
changes the file with `write`."""

import numpy as np
from _clients import Site, conclude, until
from _stages import control

RECORDS, WORDS = 40, 8192


def trial(name):
    with Site() as site:
        site.workers(1)
        path = site.dir / "input.bin"
        records = np.memmap(path, "<u8", "w+", shape=(RECORDS, WORDS))
        records[:] = 1
        processes = {
            "file": {"kind": "read_records", "path": str(path), "size": 8 * WORDS},
            "slow": {"kind": "command", "command": ["sh", "-c", "sleep 0.1; cat"]},
            "out": {"kind": "sink"},
        }
        site.must("submit", site.network("job", processes, capacity=1))
        until(lambda: site.saved("job"))
        if name == "memmap":
            records[:] = 2
        else:
            with open(path, "r+b") as file:
                file.write(np.full(records.shape, 2, "<u8").tobytes())
        code = site.kahn("wait", "job").returncode
        saved = np.frombuffer(site.must("cat", "job", "out"), "<u8")[::WORDS].tolist()
        print(f"{name}: exit {code}, saved {saved.count(1)} old records and {saved.count(2)} new")
        return saved.count(2)


control(trial("write") == 0)
new = trial("memmap")
conclude(
    new and f"{new} records that were changed after the submission were saved", "no changed byte was used"
)
