"""A job has begun a file, and its store's backup is tried out with an etcd of the original's URL, as loopback is on any machine.
Right: the backup adds nothing to the file until `--take-over`, and then completes it."""

from _operators import *

SKY = os.urandom(16_000)

with Site() as site:
    store, backup, file = site.dir / "store", site.dir / "backup", site.dir / "night.dat"
    etcd = Etcd(site).start()
    site.kahn(store, "init", "--etcd", etcd.url)
    processes = {"in": {"kind": "live", "size": 8}, "out": {"kind": "write_file", "path": str(file)}}
    site.kahn(store, "submit", network := site.network("night", processes, [("in", "out")]))
    workers = site.workers(store, 1, "--allow-programs")
    site.kahn(store, "feed", "night", "in", "--keep-open", input=SKY[:8000])
    until(lambda: file.exists() and file.stat().st_size == 8000, 60, "the file is begun")
    site.kill(*workers)
    etcd.save()
    site.run("cp", "-a", store, backup)

    # At the original's URL it could be the original's etcd, so the backup begins with another.
    assert "--take-over" in site.kahn(backup, "init", "--restored", check=False).said
    other = Etcd(site, "other").restore()
    site.kahn(backup, "init", "--restored", "--etcd", other.url)
    other.save()
    etcd.restore()
    site.kahn(backup, "init", "--etcd", etcd.url)
    site.kahn(backup, "feed", "night", "in", input=SKY)
    workers = site.workers(backup, 1, "--allow-programs")
    has_tried = lambda status: status["state"] == "finished" or "another copy" in (status["cause"] or "")
    until(lambda: has_tried(site.status(backup, "night")), 60, "the backup's job runs", 0.5)
    added = file.stat().st_size - 8000

    site.kill(*workers)
    site.kahn(backup, "init", "--restored", "--take-over")
    site.kahn(backup, "run", network, "--workers", 1)
    assert file.read_bytes() == SKY
verdict(
    added and f"a copy has added {added} bytes to the original's file", "the file was left to the original"
)
