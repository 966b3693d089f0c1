"""A user's sink has no `start`, and no parameter names its file. A job runs in one store, and a shorter one in another.
Right: the file holds only the second job's rows, or that job is refused. It builds a binary."""

from _operators import Site, verdict
from _own_kinds import build
from _startless import MAIN, run

with Site() as site:
    own = build(site, "own", MAIN)
    assert run(site, own, "first", 8) == 0
    code = run(site, own, "second", 4)
    rows = (site.dir / "rows").stat().st_size // 8
verdict(code == 0 and rows != 4 and f"a job of 4 tokens leaves {rows} rows", "no row is left over")
