"""A user's sink writes each token at its position in a file, and has no `start`. Its job is removed, and a shorter one is run.
Right: the file holds only the second job's rows, or that job is refused. In the control a parameter names the file. It builds a binary."""

from _operators import Site, verdict
from _own_kinds import build
from _startless import MAIN


def trial(site, store, file, sink):
    for tokens in 8, 4:
        processes = {"src": {"kind": "count", "tokens": tokens}, "out": {"kind": "rows", **sink}}
        network = site.network("job", processes, [("src", "out")])
        run = site.kahn(store, "run", network, "--workers", 1, binary=own, check=tokens == 8)
        site.kahn(store, "rm", "job", binary=own)
    rows = (site.dir / file).stat().st_size // 8
    print(f"{store}: the second job exits {run.returncode}, and leaves {rows} rows", run.said)
    return run.returncode == 0 and rows != 4 and f"a job of 4 tokens leaves {rows} rows"


with Site() as site:
    own = build(site, "own", MAIN)
    assert not trial(site, "control", "named", {"path": "named"}), "the control fails"
    wrong = trial(site, "store", "rows", {})
verdict(wrong, "no row is left over")
