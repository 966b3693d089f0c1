"""A store is copied with a job that writes a file. In the copy that job waits for `init --restored --take-over`, and is stopped.

Right: `stop` returns, and says what the job waits for."""

from _operators import *

with Site() as site:
    store, copy = site.dir / "store", site.dir / "copy"
    processes = {"sky": {"kind": "live"}, "out": {"kind": "write_file", "path": str(site.dir / "night.bin")}}
    site.kahn(store, "submit", site.network("night", processes, ["sky>out"]))
    site.run("cp", "-a", store, copy)
    site.workers(copy, 1, "--allow-programs")
    until(lambda: "--take-over" in (site.status(copy, "night")["cause"] or ""), 60, "the job waits")
    try:
        said = site.kahn(copy, "stop", "night", timeout=45).stdout.decode().strip()
    except RuntimeError as error:
        said = f"only this: {error}"
verdict("--take-over" not in said and f"`stop` says {said}", said)
