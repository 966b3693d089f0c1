"""A store is copied while a job with a `write_file` has yet to start, and the copy's worker runs first."""

from _operators import Etcd, Site, until

SKY = b"the sky!" * 1000


def trial(has_etcd):
    with Site() as site:
        store, copy, file = site.dir / "store", site.dir / "copy", site.dir / "night.dat"
        if has_etcd:
            etcd = Etcd(site).start()
            site.kahn(store, "init", "--etcd", etcd.url)
        processes = {"in": {"kind": "live", "size": 8}, "out": {"kind": "write_file", "path": str(file)}}
        site.kahn(store, "submit", site.network("night", processes, [("in", "out")]))
        site.run("cp", "-a", store, copy)
        if has_etcd:
            etcd.save()
            site.kahn(copy, "init", "--etcd", Etcd(site, "other").restore().url, "--restored")
        site.workers(copy, 1, "--allow-programs")
        site.kahn(copy, "feed", "night", "in", input=bytes(8))
        site.kahn(copy, "wait", "night", check=False, timeout=10)
        print(site.status(copy, "night")["cause"])
        if file.exists():
            return "the copy has taken the file that the original's job is to write"
        site.workers(store, 1, "--allow-programs")
        site.kahn(store, "feed", "night", "in", input=SKY)
        site.kahn(store, "wait", "night")
        assert file.read_bytes() == SKY
        cause = lambda: site.status(copy, "night")["cause"] or ""
        until(lambda: "another copy of the store" in cause(), 120, "the copy finds the original's label")

        file.unlink()
        (site.dir / ".night.dat.kahn").unlink()
        site.kahn(copy, "init", "--restored", "--take-over")
        site.workers(copy, 1, "--allow-programs")
        site.kahn(copy, "wait", "night")
        assert file.read_bytes() == bytes(8)
