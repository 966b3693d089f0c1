"""While `write_file` runs, its file is renamed and another is put in its place, as `logrotate` does. The manual says that the
job fails if the file is swapped. It goes on writing to the renamed one, and finishes with exit 0 with none of its output at
`path`. Right: the job fails, or `path` has the output. In the control the old file is deleted, and not renamed."""

import numpy as np
from _clients import Site, conclude, until
from _stages import control


def trial(name, take_away):
    with Site() as site:
        out, numbers = site.dir / "out.bin", np.arange(200, dtype="<u8").tobytes()
        site.workers(1)
        processes = {"n": {"kind": "live", "size": 8}, "out": {"kind": "write_file", "path": str(out)}}
        site.must("submit", site.network("job", processes))
        site.must("feed", "job", "n", "--keep-open", input=numbers[:800])
        until(lambda: out.exists() and out.stat().st_size == 800)
        take_away(out)
        out.write_bytes(b"something else\n")
        site.kahn("feed", "job", "n", "--offset", 800, input=numbers[800:])
        code = site.kahn("wait", "job").returncode
        print(f"{name}: exit {code}, and `path` holds {out.read_bytes()[:20]}")
        return code != 0 or out.read_bytes() == numbers


control(trial("deleted", lambda out: out.unlink()))
is_noticed = trial("renamed", lambda out: out.rename(f"{out}.1"))
conclude(not is_noticed and "the job finished, but its file holds something else", "the swap was noticed")
