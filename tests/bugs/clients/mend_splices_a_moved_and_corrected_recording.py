"""A job has read the start of a recording of 16 MiB, and is cancelled. The file is moved, and two samples are corrected: one that the job has read and
one that it has not. A mend with the new path takes new checksums, and the job saves half of each version with exit 0.

Right: the mend is refused, the job fails, or it saves one version. Control: the file is only moved."""

import sys

from _clients import Site, conclude, until

SIZE, TOKEN = 16 << 20, 1 << 19
HEADER = b"HEADER DADA\nHDR_VERSION 1.0\nHDR_SIZE 4096\nTSAMP 0.4\nNBIT 8\nNDIM 2\nNPOL 1\nNCHAN 1\n".ljust(
    4096, b"\0"
)


def trial(corrects):
    with Site() as site:

        def network(path):
            # The gate holds the reader back.
            processes = {
                "read": {"kind": "recording", "path": path},
                "gate": {"kind": "live", "size": 8},
                "pass": {"kind": "select"},
                "out": {"kind": "sink"},
            }
            channels = [("gate", "pass.0"), ("read", "pass.1"), ("pass", "out")]
            return site.network("job", processes, channels, capacity=2 * TOKEN)

        old, new = bytes(SIZE), bytearray(SIZE)
        new[100_000] = new[SIZE - 100_000] = corrects
        site.workers(1)
        first = site.write("first.dada", HEADER + old)
        site.must("submit", network("first.dada"))
        site.must("feed", "job", "gate", "--keep-open", input=bytes(8 * 5))
        until(lambda: site.status("job")["live_sources"]["gate"]["trimmed"] == 8 * 5)
        site.must("cancel", "job")
        first.unlink()
        site.write("second.dada", HEADER + new)
        mend = site.kahn("submit", network("second.dada"), "--mend")
        site.kahn("feed", "job", "gate", input=bytes(8 * SIZE // TOKEN))
        code = site.kahn("wait", "job").returncode
        saved = site.must("cat", "job", "out")
        text = (
            f"the mend exits {mend.returncode}, the job {code}, with {saved.count(1)} of 2 corrections saved"
        )
        print(f"corrected: {corrects}; {text}", mend.stderr.decode())
        if not corrects and (mend.returncode or code or saved != old):
            print("the control failed")
            sys.exit(2)
        return code == 0 and saved not in (old, new) and text


trial(False)
conclude(trial(True), "two versions were not spliced")
