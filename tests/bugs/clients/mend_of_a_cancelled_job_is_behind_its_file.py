"""A live job with a `write_file` is cancelled just after it has written a batch, and is then mended. What the file holds
must stay as it is, and the job must go on; or the mend must be refused."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
from _clients import Site, conclude, until

BATCH = 100
TRIES = 3


def attempt(mends, first):
    """`first` is added to each number before the mend, and 7 after it."""
    with Site() as site:

        def network(amount):
            processes = {
                "n": {"kind": "live", "size": 8},
                "add": {"kind": "add", "amount": amount},
                "out": {"kind": "write_file", "path": "out.bin"},
            }
            return site.network("job", processes)

        file, batch = site.dir / "out.bin", bytes(8 * BATCH)
        site.workers(1)
        site.must("submit", network(first))
        site.must("feed", "job", "n", "--keep-open", input=batch)
        until(lambda: site.status("job")["live_sources"]["n"]["trimmed"] == len(batch))
        site.must("feed", "job", "n", "--keep-open", "--offset", len(batch), input=batch)
        until(lambda: file.stat().st_size == 2 * len(batch), gap=0.001)
        site.must("cancel", "job")
        before = file.read_bytes()
        if not mends or site.kahn("submit", network(7), "--mend").returncode == 2:
            site.must("submit", network(first))
        site.kahn("feed", "job", "n", "--offset", 2 * len(batch), input=batch)
        code, after = site.kahn("wait", "job").returncode, file.read_bytes()
        changed = np.count_nonzero(np.frombuffer(before, "<u8") != np.frombuffer(after[: len(before)], "<u8"))
        print(
            f"mended: {mends}, exit {code}, {changed} written tokens changed", site.status("job").get("cause")
        )
        return (
            code
            and "the mend was accepted, and the job then failed"
            or changed
            and f"{changed} tokens changed"
        )


cases = [(False, 0), *[(True, 0), (True, 5)] * TRIES]
with ThreadPoolExecutor(len(cases)) as pool:
    control, *wrongs = pool.map(lambda case: attempt(*case), cases)
assert not control, "the control failed"
conclude("; ".join(sorted(set(filter(None, wrongs)))), "the file only grew, and the job finished")
