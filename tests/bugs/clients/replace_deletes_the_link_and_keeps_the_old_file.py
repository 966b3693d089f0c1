"""`report.bin` is a symbolic link to a file on another disk, which has an earlier result. A `write_file` with
`replace = true` finishes. The file that the link named must not still hold the old result. The control has no `replace`,
and an empty file behind the link."""

import struct

from _clients import Site, conclude

OUTPUT = struct.pack("<12Q", *range(12))


def behind_the_link(old, **more):
    with Site() as site:
        target = site.write("archive/report.bin", old)
        (site.dir / "report.bin").symlink_to(target)
        out = {"kind": "write_file", "path": "report.bin", **more}
        network = site.network("report", {"numbers": {"kind": "count", "tokens": 12}, "out": out})
        site.must("run", network, "--workers", 1)
        return target.read_bytes()


assert behind_the_link(b"") == OUTPUT, "the control failed"
held = behind_the_link(b"yesterday's result", replace=True)
conclude(held != OUTPUT and f"the job has finished, and the file holds {held!r}", "the file is replaced")
