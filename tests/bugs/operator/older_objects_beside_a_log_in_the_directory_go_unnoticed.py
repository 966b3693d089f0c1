"""A store keeps its log in its directory, and only `objects/` is put back from a backup.
Right: as docs/backups.md says, commands refuse it; it is whole once the newest are back; and `init --restored` accepts the loss."""

from _operators import Site, until, verdict

with Site() as site:
    store = site.dir / "store"
    objects, older, newest = store / "objects", site.dir / "older", site.dir / "newest"
    processes = {"n": {"kind": "count", "tokens": 200000, "rate": 1000}, "out": {"kind": "sink"}}
    site.kahn(store, "submit", site.network("night", processes, [("n", "out")]))
    site.run("cp", "-a", objects, older)
    workers = site.workers(store, 1)
    until(lambda: site.saved(store, "night") > 10000, 40, "some is saved", 0.5)
    site.kill(*workers)
    saved = site.saved(store, "night")

    def put_back(wanted, away):
        objects.rename(away)
        wanted.rename(objects)

    put_back(older, newest)
    status = site.kahn(store, "status", "night", check=False)
    if "older than the log" not in status.said:
        verdict(f"`status` exits {status.returncode}, though the {saved} bytes that it counts are gone", "")
    put_back(newest, older)
    assert len(site.kahn(store, "cat", "night", "out").stdout) == saved
    put_back(older, newest)
    site.kahn(store, "init", "--restored")
    site.kahn(store, "status", "night")
    verdict(None, "the older objects were refused until they were accepted")
