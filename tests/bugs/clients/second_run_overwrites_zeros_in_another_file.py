"""A job's `write_file` finds an earlier result at its path, which differs from the job's output only where it has zeros.
The job fails, rightly. When the same command is run again, it must still leave that file alone."""

import numpy as np
from _clients import Site, conclude


def words(*values):
    return np.repeat(np.array(values, "<u8"), 100).tobytes()


with Site() as site:
    earlier = words(1, 0, 1)
    file = site.write("out.bin", earlier)
    site.write("in.bin", words(1, 5, 1))
    source = {"kind": "read_records", "path": "in.bin", "size": 8}
    network = site.network("job", {"in": source, "out": {"kind": "write_file", "path": "out.bin"}})

    def run():
        code = site.kahn("run", network, "--workers", 1).returncode
        is_whole = file.read_bytes() == earlier
        print(f"exit {code}, the earlier result is {'whole' if is_whole else 'changed'}")
        return code, is_whole

    assert run() == (1, True), "the control failed"
    _, is_whole = run()
    conclude(not is_whole and "the second run overwrote a file that was not its own", "it was left alone")
