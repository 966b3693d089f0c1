"""Two hourly `export --free` overlap, in a directory on a file system that has no locks (as Lustre without `flock`, or NFS with no
lock manager). strace makes `flock` fail on that directory alone, and slows writes to its file.
Right: one of them is refused, or the file is right all the same."""

import subprocess
import time
from pathlib import Path

from _changes import KAHN, Cluster, conclude, jumps, network, values

TOKENS = 3000


def trial(has_locks):
    processes = {"src": {"kind": "count", "tokens": TOKENS, "rate": 1000}, "out": {"kind": "sink"}}
    with Cluster(1) as cluster:
        cluster.submit(network("job", processes, ["src>out"]))
        cluster.run("wait", "job")
        archive = Path(cluster.path("archive"))
        archive.mkdir()
        faults = ["-e", "inject=write:delay_enter=200ms"] + (
            [] if has_locks else ["-e", "inject=flock:error=ENOSYS"]
        )
        line = [
            "strace",
            "-fqo",
            "/dev/null",
            "-P",
            archive,
            "-P",
            archive / "out.bin",
            *faults,
            KAHN,
            "export",
            "job",
            archive,
            "--free",
        ]
        start = lambda: subprocess.Popen(line, env=cluster.env, stderr=subprocess.PIPE, text=True)
        first = start()
        cluster.until(
            lambda: (
                first.poll() is not None
                or (archive / "out.bin").exists()
                and (archive / "out.bin").stat().st_size
            )
        )
        time.sleep(0.3)
        exports = [first, start()]
        said = [export.communicate()[1].strip() for export in exports]
        codes = [export.returncode for export in exports]
        out = values((archive / "out.bin").read_bytes()) if (archive / "out.bin").exists() else []
        left = len(cluster.cat("job", "out")) // 8
    story = f"the exports exit {codes}; the file has {len(out)} of {TOKENS} values, and the store {left}"
    print(f"locks {has_locks}: {story}", said)
    is_right = left == TOKENS or list(out) == list(range(TOKENS))
    return [] if is_right else [f"{story}; it jumps at {jumps(out)[:3]}"]


assert not trial(True), "the control went wrong"
conclude(trial(False), "the exports did not mix")
