"""A worker is paused as a job with `write_file` and `replace = true` is submitted. The others finish the job, and the
worker then wakes. The finished file must stay as it is."""

import signal
import struct
import time

from _clients import Site, conclude

EXPECTED = struct.pack("<3000Q", *range(3000))


def attempt(paused, groups):
    with Site() as site:
        workers = site.workers(2)
        network = site.network(
            "job",
            {
                "numbers": {"kind": "count", "tokens": 3000, "group": groups[0]},
                "report": {"kind": "write_file", "path": "report.bin", "replace": True, "group": groups[1]},
            },
        )
        if paused:
            workers[1].send_signal(signal.SIGSTOP)
        submitted = site.kahn("submit", network)
        if submitted.returncode == 2:
            return None
        site.must("wait", "job")
        path = site.dir / "report.bin"
        assert path.read_bytes() == EXPECTED
        workers[1].send_signal(signal.SIGCONT)
        time.sleep(3)
        after = path.read_bytes() if path.exists() else b""
        print(
            f"paused={paused} groups={groups}: {site.status('job')['state']}, {len(EXPECTED)} bytes when `wait` "
            f"exited 0, {len(after)} bytes 3 s later"
        )
        return after != EXPECTED


assert not attempt(False, "ab"), "the control failed"
# One of the two orders puts the sink on the paused worker.
losses = [attempt(True, groups) for groups in ("ab", "ba")]
conclude(
    any(losses) and "the woken worker replaced the finished job's file with an empty one", "the file was kept"
)
