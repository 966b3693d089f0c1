"""A user's sink has no `start`, and its job has been removed. Right: a new job runs if the earlier output has been deleted, or if it is
the very same job. It builds a binary."""

from _operators import Site, verdict
from _own_kinds import build
from _startless import MAIN, run

with Site() as site:
    own = build(site, "own", MAIN)
    assert run(site, own, "store", 8, path="named") == run(site, own, "store", 8) == 0
    (site.dir / "named").unlink()
    codes = run(site, own, "store", 4, path="named"), run(site, own, "store", 8)
verdict(any(codes) and f"the reruns exit {codes}", "both reruns finished")
