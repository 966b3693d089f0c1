"""The `start` of a user's sink waits long, as for a server, and then clears its file, as the manual says. Meanwhile the job is cancelled and
resumed, and finishes. Right: the file keeps the job's rows, or the job waits for that `start`. It builds a binary."""

from _operators import Site, until, verdict
from _own_kinds import build
from _slow_start import MAIN

with Site() as site:
    own = build(site, "own", MAIN)
    (site.dir / "slow").touch()
    processes = {"src": {"kind": "count", "tokens": 8}, "out": {"kind": "rows"}}
    network = site.network("job", processes, [("src", "out")])
    site.kahn("store", "submit", network, binary=own)
    (first,) = site.workers("store", 1, binary=own)
    until((site.dir / "starting").exists, 30, "the sink starts")
    site.workers("store", 1, binary=own)
    site.kahn("store", "cancel", "job")
    site.kahn("store", "submit", network, "--workers", 2, binary=own)
    print(
        "while it starts, wait exits", site.kahn("store", "wait", "job", check=False, timeout=30).returncode
    )
    (site.dir / "go").touch()
    until(lambda: (site.dir / "started").exists() or first.poll() is not None, 30, "the old start is over")
    site.kahn("store", "wait", "job")
    rows = (site.dir / "rows").stat().st_size // 8
verdict(rows != 8 and f"a finished job of 8 tokens has {rows} rows", "the rows are kept")
