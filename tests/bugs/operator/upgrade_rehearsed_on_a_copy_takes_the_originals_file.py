"""df82f81 has written part of a `write_file`. This build runs `init` on the store, which is then copied to rehearse the upgrade. The copy is fed test data.
Right: the original's file is left alone and its job finishes, as when this build began the job (the control)."""

import os

from _operators import *

REAL, TEST = b"realdata" * 200, b"testdata" * 100


def trial(site, store, first):
    file, copy = site.dir / f"{store}.out", f"{store}-copy"
    network = site.network(
        "job", {"sky": {"kind": "live"}, "out": {"kind": "write_file", "path": str(file)}}, [("sky", "out")]
    )
    site.kahn(store, "submit", network, binary=first)
    workers = site.workers(store, 1, "--allow-programs", binary=first)
    for end in range(8, 801, 88):
        site.kahn(store, "feed", "job", "sky", "--keep-open", input=REAL[:end], binary=first)
    until(
        lambda: site.status(store, "job", binary=first)["live_sources"]["sky"]["trimmed"], 60, "a checkpoint"
    )
    site.kill(*workers)
    site.kahn(store, "init")
    site.run("cp", "-a", store, copy)

    workers = site.workers(copy, 1, "--allow-programs")
    site.kahn(copy, "feed", "job", "sky", "--offset", 800, input=TEST)
    is_settled = lambda status: (
        status["state"] in ("finished", "failed") or "copy" in (status["cause"] or "").replace(copy, "")
    )
    until(lambda: is_settled(site.status(copy, "job")), 60, "the copy finishes or waits")
    site.kill(*workers)
    if b"testdata" in file.read_bytes():
        return "the copy has added its test data to the original's file"
    workers = site.workers(store, 1, "--allow-programs")
    site.kahn(store, "feed", "job", "sky", input=REAL)
    site.kahn(store, "wait", "job")
    site.kill(*workers)
    return file.read_bytes() != REAL and "the file differs"


with Site() as site:
    assert not trial(site, "control", KAHN), "the control"
    wrong = trial(site, "upgraded", os.environ["OLD"])
verdict(wrong, "the copy leaves the file alone")
