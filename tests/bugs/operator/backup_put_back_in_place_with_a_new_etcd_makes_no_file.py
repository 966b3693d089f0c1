"""A store and its etcd are lost. The backup is put back at the store's own path, and etcd's snapshot on a new server.
Right: after one `kahn init --restored --take-over`, a job makes its `write_file`'s file. In the control, etcd keeps its address."""

from _operators import *

SKY = b"the sky!" * 1000


def trial(is_etcd_new):
    with Site() as site:
        store, backup, file = site.dir / "store", site.dir / "backup", site.dir / "night.dat"
        etcd = Etcd(site).start()
        site.kahn(store, "init", "--etcd", etcd.url)
        processes = {"in": {"kind": "live", "size": 8}, "out": {"kind": "write_file", "path": str(file)}}
        site.kahn(store, "submit", site.network("night", processes, [("in", "out")]))
        etcd.save()
        site.run("cp", "-a", store, backup)
        site.kill(etcd.child)
        # It is copied first, so that it cannot get the lost directory's inode.
        site.run("cp", "-a", backup, "new")
        shutil.rmtree(store)
        site.run("mv", "new", store)
        etcd = (Etcd(site, "other") if is_etcd_new else etcd).restore()
        site.kahn(store, "init", "--etcd", etcd.url, "--restored", "--take-over")
        site.workers(store, 1, "--allow-programs")
        site.kahn(store, "feed", "night", "in", input=SKY)
        status = lambda: site.status(store, "night")
        until(
            lambda: status()["state"] == "finished" or file.name in (status()["cause"] or ""), 60, "it runs"
        )
        return not (file.exists() and file.read_bytes() == SKY) and f"the job waits: {status()['cause']}"


assert not trial(False), "the control fails"
verdict(trial(True), "the job made its file")
