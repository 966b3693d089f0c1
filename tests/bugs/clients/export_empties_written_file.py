"""A job writes results/spectra.bin through a `write_file` called `spectra`, and its other sink is then exported to
results/. The written file, which is the only copy, must stay as it is."""

import struct

from _clients import Site, conclude

EXPECTED = struct.pack("<3000Q", *range(3000))


def attempt(process):
    with Site() as site:
        (site.dir / "results").mkdir()
        processes = {
            "numbers": {"kind": "count", "tokens": 3000},
            "both": {"kind": "fork"},
            process: {"kind": "write_file", "path": "results/spectra.bin"},
            "out": {"kind": "sink"},
        }
        channels = [("numbers", "both"), ("both.0", process), ("both.1", "out")]
        site.must("run", site.network("job", processes, channels), "--workers", 1)
        path = site.dir / "results/spectra.bin"
        assert path.read_bytes() == EXPECTED
        export = site.kahn("export", "job", "results")
        print(
            f"process `{process}`: export exited {export.returncode} and said {export.stderr.decode()!r}; "
            f"the file went from {len(EXPECTED)} to {path.stat().st_size} bytes"
        )
        return path.read_bytes() != EXPECTED


assert not attempt("writer"), "the control failed"
conclude(
    attempt("spectra") and "export replaced the job's only copy of its output with an empty file",
    "the file was kept",
)
