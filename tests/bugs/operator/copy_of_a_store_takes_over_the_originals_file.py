"""A directory store is copied while its job writes a file with `write_file`. The copy is started beside the original, and fed other input.
Right: "A copy never changes the original", whose job finishes its file. A store that is only renamed goes on with it."""

import os

from _operators import Site, until, verdict

with Site() as site:
    store, copy, renamed, file = (site.dir / name for name in ("store", "copy", "renamed", "night.bin"))
    sky = os.urandom(24000)
    processes = {"sky": {"kind": "live", "size": 8}, "out": {"kind": "write_file", "path": str(file)}}
    site.kahn(store, "submit", site.network("night", processes, [("sky", "out")]))
    workers = site.workers(store, 1, "--allow-programs")
    site.kahn(store, "feed", "night", "sky", "--keep-open", input=sky[:8000])
    until(lambda: site.status(store, "night")["live_sources"]["sky"]["trimmed"], 40, "a checkpoint", 0.5)
    site.kill(*workers)
    site.run("cp", "-a", store, copy)
    store.rename(renamed)

    site.kahn(copy, "feed", "night", "sky", "--offset", 8000, input=os.urandom(8000))
    site.workers(copy, 1, "--allow-programs")
    has_tried = lambda status: status["state"] == "finished" or "night.bin" in (status["cause"] or "")
    until(lambda: has_tried(site.status(copy, "night")), 60, "the copy's job runs")
    print("the copy's job:", *(site.status(copy, "night")[key] for key in ("state", "cause")))

    site.kahn(renamed, "feed", "night", "sky", "--offset", 8000, input=sky[8000:])
    site.workers(renamed, 1, "--allow-programs")
    done = site.kahn(renamed, "wait", "night", check=False, timeout=40)
    verdict(
        (done.returncode or file.read_bytes() != sky)
        and f"the original's `wait` gives {done.returncode} ({done.said}), and its file has other bytes",
        "the original has finished its file",
    )
