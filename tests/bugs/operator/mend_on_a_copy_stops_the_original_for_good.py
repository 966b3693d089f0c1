"""A live job writes a file. Its store is backed up as docs/backups.md says, and a mend is rehearsed on the copy: `init --restored`
without `--take-over`, a worker, and `submit --mend`. The original's worker then starts again, and more is fed.
Right: "A copy never changes the original, or the files that its jobs write", so the original finishes. With --control the copy is
run, but not mended."""

from _ops import *

with Site() as site:
    store, copy, path = site.dir / "store", site.dir / "copy", site.dir / "result.bin"
    worker = lambda store: site.workers(store, 1, "--allow-programs")[0]

    def network(amount):
        processes = {"in": {"kind": "live"}, "add": {"kind": "add", "amount": amount}}
        return site.network(
            "job", processes | {"out": {"kind": "write_file", "path": str(path)}}, ["in>add", "add>out"]
        )

    site.kahn(store, "submit", network(1))
    own = worker(store)
    site.kahn(store, "feed", "job", "in", "--keep-open", input=counted(100))
    until(
        lambda: site.status(store, "job")["live_sources"]["in"]["trimmed"] == 800, 60, "it has a checkpoint"
    )
    site.kill(own)
    site.run("cp", "-a", store, copy)

    site.kahn(copy, "init", "--restored")
    own = worker(copy)
    comes_true(lambda: any(event["event"] == "stall" for event in site.events(copy, "job")), 10)
    site.kill(own)
    if not CONTROL:
        mended = site.kahn(copy, "submit", network(2), "--mend", check=False)
        print("the copy's mend exits", mended.returncode, mended.said)
    shutil.rmtree(copy)

    worker(store)
    site.kahn(store, "feed", "job", "in", "--offset", 800, input=counted(100, start=100))
    waited = site.kahn(store, "wait", "job", check=False, timeout=30)
    status = site.status(store, "job")
    is_right = waited.returncode == 0 and path.read_bytes() == counted(200, start=1)
    verdict(
        not is_right
        and f"the original is {status['state']} with {path.stat().st_size} of 1600 bytes: {status['cause']}",
        "the original finishes, with the right file",
    )
