"""A job saves a few bytes, and is removed. Right: `rm` deletes "a stopped job and all that it has saved", and the log holds such
bytes only "until `kahn rm`", so no file of the store has them, plain or in hexadecimal. With --control the output is too long for the log."""

from _ops import *

SECRET = b"the-door-code-is-73914628-keep-it-private"

with Site() as site:
    store = site.dir / "store"
    network = site.network("job", {"in": {"kind": "live", "size": 256}, "out": {"kind": "sink"}}, ["in>out"])
    site.kahn(store, "submit", network)
    site.kahn(store, "feed", "job", "in", input=SECRET * (3 if CONTROL else 1))
    site.kahn(store, "run", network, "--workers", 1)
    assert site.kahn(store, "cat", "job", "out").stdout.startswith(SECRET)
    site.kahn(store, "rm", "job")
    files = [path for path in store.rglob("*") if path.is_file()]
    holders = [
        path for path in files if any(it in path.read_bytes() for it in (SECRET, SECRET.hex().encode()))
    ]
    verdict(
        holders and f"after `rm`, the job's whole output is in {holders[0].relative_to(store)}",
        "no file of the store has the output",
    )
