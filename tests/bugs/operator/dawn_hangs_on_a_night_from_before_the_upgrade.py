"""An observation of df82f81 is unfinished when the cluster is upgraded. No new worker can run it, so it stays paused, and the changelog
says that what it saved still makes products. But `kahn-products dawn` waits for its `stop` for ever, says nothing, and writes none.
Right: `dawn` returns, with the products of what was saved, as it does if the job is cancelled first.
$OLD is the binary of df82f81."""

import os
import signal
import sys

from _operators import KAHN, Site, until, verdict

OLD = os.environ["OLD"]
PRODUCTS = "import sys; from kahn.radio.command_line import main; sys.exit(main())"


def trial(cancels):
    with Site() as site:
        store = site.dir / "store"
        workers = site.workers(store, 1, binary=OLD)
        until(
            lambda: site.kahn(store, "workers", check=False, binary=OLD).returncode == 0, 30, "a worker leads"
        )
        flags = "--name night --antennas 3 --seconds 600 --pace 0.5 --submit"
        site.kahn(store, "observe", *flags.split(), binary=OLD)
        until(lambda: site.saved(store, "night", "verdicts", binary=OLD) >= 10, 60, "the night saves output")
        site.kill(*workers, how=signal.SIGKILL)
        site.kahn(store, "init")
        site.workers(store, 1)
        until(lambda: site.kahn(store, "workers", check=False).returncode == 0, 30, "the new worker leads")
        if cancels:
            site.kahn(store, "cancel", "night")
        words = [sys.executable, "-c", PRODUCTS, "dawn", "night", "results", "--store", store]
        dawn = site.run(*words, check=False, timeout=60, env={"KAHN": KAHN})
        written = sorted(path.name for path in (site.dir / "results").iterdir())
        story = f"dawn exits {dawn.returncode}, says {dawn.said[-150:]!r}, and writes {written}"
        print(f"{'cancelled first' if cancels else 'left paused'}: {story}")
        return None if "candidates.csv" in written else story


if trial(cancels=True):
    sys.exit(2)
verdict(trial(cancels=False), "dawn gave what the night had saved")
