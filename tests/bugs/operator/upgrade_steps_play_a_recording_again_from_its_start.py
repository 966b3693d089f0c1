"""The release d23b0ef plays a recording into a sink, and is stopped half-way for the upgrade. The job pauses, as CHANGELOG.md says, and is
carried on as docs/formats.md says, with `--mend --afresh`.
Right: the sink ends with each sample once, or the mend is refused. With --control the old build finishes the job."""

from _ops import *

OLD, BLOCK = os.environ["D23B0EF"], 2 * 262_144

with Site() as site:
    store = site.dir / "store"
    site.run(OLD, "observe", "--antennas", 3, "--seconds", 0.4, "--integration", 1, "--record", "sky")
    play = {"kind": "recording", "path": "sky/antenna_0.vdif", "blocks": 4, "pace": 0.02}
    network = site.network("job", {"play": play, "out": {"kind": "sink"}}, ["play>out"])
    site.run(OLD, "reference", network, "right")
    right = (site.dir / "right/out.bin").read_bytes()

    site.kahn(store, "submit", network, binary=OLD)
    (worker,) = site.workers(store, 1, "--allow-programs", binary=OLD)
    until(lambda: site.saved(store, "job", binary=OLD) >= 2 * BLOCK, 60, "half is saved")
    if CONTROL:
        site.kahn(store, "wait", "job", binary=OLD)
    time.sleep(3)
    site.kill(worker, how=signal.SIGTERM)

    site.workers(store, 1, "--allow-programs")
    if not CONTROL:
        until(lambda: "`recording`" in (site.status(store, "job")["cause"] or ""), 30, "it pauses")
        print(site.status(store, "job")["cause"])
        mended = site.kahn(store, "submit", network, "--mend", "--afresh", "play", check=False)
        print("the mend exits", mended.returncode, mended.said)
        if mended.returncode:
            verdict("", "the mend is refused")
    waited = site.kahn(store, "wait", "job", check=False)
    saved = site.kahn(store, "cat", "job", "out").stdout
    blocks = [right.find(saved[at : at + BLOCK]) // BLOCK for at in range(0, len(saved), BLOCK)]
    verdict(
        waited.returncode == 0
        and saved != right
        and f"the job finished, and its sink has the recording's blocks {blocks}",
        "each sample is saved once",
    )
