"""A store whose `objects` is a symbolic link is moved with `cp -aL`, as the manual says, and works. Later its `objects` is put on
another disk again, behind a new link. No link has been copied.

Right: it takes a job, as any store does whose folder is replaced by a link. With --control the first store has no link."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict

with Site() as site:

    def run(name, **more):
        processes = {"numbers": {"kind": "count", "tokens": 10}, "out": {"kind": "sink"}}
        file = site.network_file(network(name, processes, ["numbers>out"]))
        return site.call("run", file, "--workers", 1, "--threads", 1, **more)

    def link(disk):
        Path(site.store, "objects").rename(site.dir / disk)
        Path(site.store, "objects").symlink_to(site.dir / disk)

    run("first")
    if "--control" not in sys.argv:
        link("disk")
    run("second")
    site.execute("sh", "-ec", "cp -aL store moved; rm -rf store disk")
    site.store = site.dir / "moved"
    site.call("init", "--restored", "--take-over")
    run("third")
    link("larger-disk")
    done = run("fourth", check=False)
    verdict(done.returncode and f"`run` exits {done.returncode}: {done.said}", "the store takes a job")
