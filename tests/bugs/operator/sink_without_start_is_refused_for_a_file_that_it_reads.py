"""A user's sink has no `start`. Right: it runs if it only reads the file that a parameter names, if its earlier output has been deleted, or
if the removed job was the very same; and its job fails if it writes over earlier output, however late it opens that. It builds a binary."""

from _operators import Site, verdict
from _own_kinds import build
from _startless import MAIN, run

with Site() as site:
    own = build(site, "own", MAIN)
    (site.dir / "table").write_text("gains")
    codes = {"a table": run(site, own, "table-store", 8, table="table", path="first")}
    (site.dir / "first").unlink()
    codes["deleted output"] = run(site, own, "table-store", 4, table="table", path="first")
    codes["the same job"] = run(site, own, "same-store", 8) or run(site, own, "same-store", 8)
    is_late_missed = run(site, own, "late-store", 2, path="first", is_lazy=True) == 0
refused = [case for case, code in codes.items() if code]
verdict(
    refused and f"it was refused for {refused}" or is_late_missed and "it finished over earlier output",
    "only earlier output failed it",
)
