"""A mend changes what a `write_file` sink gets. The event's seam must be the offset in its file from which it differs."""

import numpy as np
from _clients import Site, conclude, until

with Site() as site:

    def network(factor):
        processes = {
            "in": {"kind": "live", "size": 8},
            "scale": {"kind": "map", "mul": factor, "add": 0},
            "out": {"kind": "write_file", "path": "out.bin"},
        }
        return site.network("job", processes)

    file, ones = site.dir / "out.bin", np.ones(100, "<u8").tobytes()
    site.workers(1)
    site.must("submit", network(1))
    site.must("feed", "job", "in", "--keep-open", input=ones)
    until(lambda: file.exists() and file.read_bytes() == ones)
    site.must("submit", network(2), "--mend")
    site.must("feed", "job", "in", "--offset", len(ones), input=ones)
    site.must("wait", "job")
    assert np.fromfile(file, "<u8").tolist() == [1] * 100 + [2] * 100
    (seam,) = (event["sinks"]["out"] for event in site.events("job") if event["event"] == "mend")
conclude(
    seam != len(ones) and f"the seam is {seam}, and not {len(ones)}", "the seam is where the file changes"
)
