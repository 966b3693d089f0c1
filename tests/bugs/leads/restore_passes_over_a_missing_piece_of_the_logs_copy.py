"""etcd is lost under a fed job, and is restored from a snapshot. One piece of the log's copy in `objects/marks/copies` is missing just then
(or with --flip, has one wrong byte). The pieces after it are sound. `init --restored` exits 0, says that the log has caught up, and deletes
all the pieces. The piece is then put back, and the restore is done again.

Right: in the end the job has all but the last seconds of its saved output, and goes on. A restore may refuse until the piece is back.
With --control no piece is touched."""

from _leads import *

STEP, STEPS = 1000, 8

with Cluster() as site:
    etcd, copies = Etcd(site).start(), site.dir / "store/objects/marks/copies"
    site.call("init", "--etcd", etcd.url)
    site.submit("night", {"sky": {"kind": "live"}, "out": {"kind": "sink"}}, ["sky>out"])
    etcd.save()
    site.start(1)
    for step in range(1, STEPS + 1):
        site.call("feed", "night", "sky", "--keep-open", input=counted(STEP * step))
        until(
            lambda: site.status("night")["live_sources"]["sky"]["trimmed"] >= 8 * STEP * (step - 1),
            60,
            "input is freed",
        )
        until(lambda: site.saved("night") == 8 * STEP * step, 30, "the job saves")
        time.sleep(1)
    time.sleep(5)
    before = site.saved("night")
    site.kill_workers()
    pieces = sorted(copies.iterdir())
    piece = pieces[1]
    print(len(pieces), "pieces; the second is", piece.name)
    assert len(pieces) >= 4 and not piece.name.split(".")[0].endswith("-" + "0" * 20), (
        "the copy has additions"
    )
    sound = piece.read_bytes()
    if "--flip" in sys.argv:
        piece.write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))
    elif not CONTROL:
        piece.unlink()

    def restore():
        etcd.restore()
        done = site.ask("init", "--restored", "--take-over", timeout=150)
        print("init exits", done.returncode, done.stdout.decode().strip(), done.said)
        return done

    first = restore()
    print("pieces left of those:", sum(it.exists() for it in pieces))
    if first.returncode or site.saved("night") < before - 8 * STEP:
        print("saved now:", site.saved("night"), "of", before)
        piece.write_bytes(sound)
        restore()
    kept = len(site.ask("cat", "night", "out").stdout)
    site.start(1)
    fed = site.ask("feed", "night", "sky", input=counted(STEP * (STEPS + 1)))
    print("feed exits", fed.returncode, fed.said)
    status = site.await_end("night", 25)
    conclude(
        kept < before - 8 * STEP or status["state"] != "finished",
        f"the restore exited {first.returncode}; {kept} of {before} saved bytes are left, and the job is {status['state']}: {status['cause']}",
        "the job has its output, and went on",
    )
