"""`export --free` makes a new relative or nested directory. Right: every folder that got a new entry is synced, as by a plain `export` (the control)."""

import re

from _leads_store import *


def unsynced(site, directory, *flags):
    name = f"job{site.count}"
    site.kahn(
        "submit",
        site.network({"src": {"kind": "count", "tokens": 1000}, "out": {"kind": "sink"}}, ["src>out"], name),
    )
    site.kahn("wait", name)
    site.run(
        "strace",
        "-f",
        "-y",
        "-e",
        "trace=fsync,fdatasync,syncfs",
        "-o",
        "trace",
        KAHN,
        "export",
        name,
        directory,
        *flags,
    )
    trace, top = (site.dir / "trace").read_text(), site.dir.resolve()
    changed = {path for path in (top / directory).resolve().parents if path.is_relative_to(top)}
    missed = (
        []
        if "syncfs" in trace
        else sorted(
            str(path.relative_to(top)) for path in changed - set(map(Path, re.findall(r"<(/[^>]*)>", trace)))
        )
    )
    print(f"export {directory} {' '.join(flags)}: not synced: {missed}")
    return missed and f"{missed} not synced before output was freed"


with Site() as site:
    site.worker()
    assert not unsynced(site, "plain") and not unsynced(site, site.dir / "p/q/r"), "the control fails"
    verdict(
        [unsynced(site, "tonight", "--free"), unsynced(site, site.dir / "a/b/c", "--free")],
        "all new folders are synced",
    )
