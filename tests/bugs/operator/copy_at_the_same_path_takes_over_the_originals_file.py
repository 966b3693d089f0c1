"""A directory store is copied while its job writes a file with `write_file`. The copy is used at the original's path, as on another machine
that shares only the file, and fed other input.
Right: "A copy never changes the original", so the file stays as it is."""

import os

from _operators import Site, until, verdict

with Site() as site:
    store, file = site.dir / "store", site.dir / "night.bin"
    processes = {"sky": {"kind": "live", "size": 8}, "out": {"kind": "write_file", "path": str(file)}}
    site.kahn(store, "submit", site.network("night", processes, [("sky", "out")]))
    workers = site.workers(store, 1, "--allow-programs")
    site.kahn(store, "feed", "night", "sky", "--keep-open", input=os.urandom(8000))
    until(lambda: site.status(store, "night")["live_sources"]["sky"]["trimmed"], 40, "a checkpoint", 0.5)
    site.kill(*workers)
    site.run("cp", "-a", store.rename(site.dir / "original"), store)

    site.kahn(store, "feed", "night", "sky", "--offset", 8000, input=os.urandom(8000))
    site.workers(store, 1, "--allow-programs")
    site.kahn(store, "wait", "night", check=False, timeout=20)
    added = file.stat().st_size - 8000
    verdict(added and f"the copy has added {added} bytes to the original's file", "the file is as it was")
