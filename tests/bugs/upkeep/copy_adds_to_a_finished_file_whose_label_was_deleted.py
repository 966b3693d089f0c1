"""A job writes its fed lines to a file. The store is backed up midway, and the job then finishes. The file's label is deleted, as the
manual allows once the job has ended. Later the backup is tried out beside the original, and fed test lines.

Right: the copy's job waits, and the file stays as the original left it. With --control the label is kept."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.stores import Stores
from _harness.verdicts import verdict
from _harness.waits import comes_true, until

REAL, TEST = b"real 01\n", b"TESTING\n"

with Stores() as site:
    file = site.dir / "lines.txt"
    processes = {"lines": {"kind": "live", "size": 8}, "out": {"kind": "write_file", "path": str(file)}}
    workers = site.workers("original", 1, "--allow-programs")
    site.kahn("original", "submit", site.network("log", processes, ["lines>out"]))
    site.kahn("original", "feed", "log", "lines", "--keep-open", input=REAL)
    # Input is freed only behind checkpoints.
    fed = [REAL]

    def is_checkpointed():
        site.kahn("original", "feed", "log", "lines", "--keep-open", "--offset", 8 * len(fed), input=REAL)
        fed.append(REAL)
        return site.status("original", "log")["live_sources"]["lines"]["trimmed"]

    until(is_checkpointed, 40, "the job takes a checkpoint", 0.5)
    site.kill(*workers)
    site.run("cp", "-a", "original", "copy")

    site.workers("original", 1, "--allow-programs")
    site.kahn("original", "feed", "log", "lines", "--offset", 8 * len(fed))
    site.kahn("original", "wait", "log")
    finished = file.read_bytes()
    assert finished == b"".join(fed), finished
    if "--control" not in sys.argv:
        (site.dir / ".lines.txt.kahn").unlink()

    site.workers("copy", 1, "--allow-programs")
    site.kahn("copy", "feed", "log", "lines", "--keep-open", "--offset", 8 * len(fed), input=TEST)
    comes_true(lambda: file.read_bytes() != finished, 12)
    status, held = site.status("copy", "log"), file.read_bytes()
    print(f"the copy's job is {status['state']}: {status['cause']}")
    verdict(
        held != finished and f"the copy has added {held[len(finished) :]} to the original's finished file",
        "the file is as the original left it",
    )
