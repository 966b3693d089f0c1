"""The disk of a `write_file` sink fills, and the job fails. The file is moved or copied to another disk, and the job is
mended with that path. It must finish the file there. A mend that also changes the tokens must be refused."""

import shutil
import subprocess

import numpy as np
from _clients import Site, conclude

TOKENS = 9000


def attempt(carry):
    with Site() as site:

        def network(path, factor=1):
            processes = {
                "n": {"kind": "count", "tokens": TOKENS, "rate": 2000},
                "scale": {"kind": "map", "mul": factor, "add": 0},
                "out": {"kind": "write_file", "path": path},
            }
            return site.network("job", processes)

        (small := site.dir / "small").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k", "small", small], check=True)
        try:
            site.workers(1)
            site.must("submit", network("small/out.bin"))
            failure = site.kahn("wait", "job").stderr
            assert b"No space left" in failure, failure
            carry(small / "out.bin", site.dir / "out.bin")
            if carry is shutil.move and site.kahn("submit", network("out.bin", 2), "--mend").returncode != 2:
                return "a mend changed tokens that the moved file already holds"
            mend = site.kahn("submit", network("out.bin"), "--mend")
            if mend.returncode:
                return mend.stderr.decode().splitlines()[0]
            site.must("wait", "job")
            assert np.fromfile(site.dir / "out.bin", "<u8").tolist() == list(range(TOKENS))
        finally:
            subprocess.run(["umount", "-l", small], check=True)


conclude(attempt(shutil.move) or attempt(shutil.copy), "the job finished its file on the other disk")
