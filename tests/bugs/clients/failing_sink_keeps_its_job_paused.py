"""A `write_file` finds its first 500 tokens in its file, and then other bytes. No run can take it past those, so none can bring the job to
a stand. Right: the job fails without waiting the minute that a slow run gets."""

import numpy as np
from _clients import Site, conclude, until

with Site() as site:
    path = site.write("rows", np.arange(500, dtype="<u8").tobytes() + b"x" * 8000)
    processes = {"numbers": {"kind": "count"}, "out": {"kind": "write_file", "path": str(path)}}
    site.must("submit", site.network("job", processes))
    site.worker()
    until(lambda: "holds something else" in (site.status("job")["cause"] or ""))
    code = site.kahn("wait", "job", timeout=30).returncode
conclude(code != 1 and f"30 s after the error, wait gave {code}", "the job failed promptly")
