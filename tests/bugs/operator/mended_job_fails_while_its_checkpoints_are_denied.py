"""A job with no live input has been mended, and its worker dies. For a while the store then denies that it has any checkpoint.
Right: the job goes on by itself once they are back. The control is that it does so after `submit`."""

from _operators import *

with Site() as site:
    store, away = site.dir / "store", site.dir / "away"
    processes = lambda rate: {"n": {"kind": "count", "rate": rate}, "out": {"kind": "sink"}}
    submit = lambda rate, *flags: site.kahn(
        store, "submit", site.network("j", processes(rate), ["n>out"]), *flags
    )
    submit(50)
    workers = site.workers(store, 1)
    until(lambda: site.saved(store, "j"), 60, "output")
    submit(100, "--mend")
    site.kill(*workers)
    (checkpoints,) = store.glob("objects/jobs/*/checkpoints")
    checkpoints.rename(away)
    site.workers(store, 1)
    until(lambda: "another network" in (site.status(store, "j")["cause"] or ""), 60, "it misses them", 0.5)
    status, saved = site.status(store, "j"), site.saved(store, "j")
    shutil.copytree(away, checkpoints, dirs_exist_ok=True)
    if has_failed := status["state"] == "failed":
        submit(100)
    until(lambda: site.saved(store, "j") > saved, 60, "the control fails", 0.5)
verdict(has_failed and f"the job failed: {status['cause']}", "the job waited, and went on")
