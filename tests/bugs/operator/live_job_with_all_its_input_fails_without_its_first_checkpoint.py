"""A fed job has one checkpoint so far, and so has freed no input. The store loses that checkpoint. Right: the job replays from its beginning,
and does not fail saying that input is gone. In the control, nothing is lost."""

from _operators import *

INPUT = os.urandom(16_000)


def trial(is_lost):
    with Site() as site:
        store, processes = site.dir / "store", {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
        site.kahn(store, "submit", site.network("night", processes, [("sky", "out")]))
        site.kahn(store, "feed", "night", "sky", "--keep-open", input=INPUT[:8000])
        workers = site.workers(store, 1)
        checkpoints = lambda: list(store.glob("objects/jobs/*/checkpoints/*"))
        until(checkpoints, 60, "a checkpoint is written", 0.005)
        time.sleep(0.2)
        site.kill(*workers)
        if site.status(store, "night")["live_sources"]["sky"]["trimmed"]:
            return None
        for file in checkpoints() * is_lost:
            file.unlink()
        site.kahn(store, "feed", "night", "sky", input=INPUT)
        site.workers(store, 1)
        site.kahn(store, "wait", "night", check=False)
        saved = site.kahn(store, "cat", "night", "out").stdout
        return saved != INPUT and f"no input was freed, and yet: {site.status(store, 'night')['cause']}"


if trial(False):
    print("the control fails")
    sys.exit(2)
verdict(trial(True) or trial(True) or trial(True), "no job failed that had all of its input")
