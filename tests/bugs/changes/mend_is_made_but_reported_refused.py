"""A job reads a log to which lines are still being added, and is mended. Right: `submit --mend` exits 0 if the mend is made,
and if it exits 2 the job is as it was."""

import threading
import time
from pathlib import Path

from _changes import Cluster, conclude, network


def trial(grows):
    with Cluster(1, ["--allow-programs"]) as cluster:
        log, is_done = Path(cluster.path("server.log")), threading.Event()
        log.write_text("a line\n" * 100_000)

        def append():
            while grows and not is_done.wait(0.005):
                with log.open("a") as file:
                    file.write("a line\n")

        def paced(rate):
            processes = {
                "log": {"kind": "read_lines", "path": str(log)},
                "tick": {"kind": "count", "step": 0, "rate": rate},
                "slow": {"kind": "select"},
                "out": {"kind": "sink"},
            }
            return network("job", processes, ["tick>slow.0", "log>slow.1", "slow>out"], capacity=100)

        cluster.submit(paced(100))
        cluster.until(lambda: cluster.saved("job", "out"))
        writer = threading.Thread(target=append, daemon=True)
        writer.start()
        mend = cluster.submit(paced(200), "--mend", check=False)
        is_done.set()
        writer.join()
        time.sleep(1)
        is_made = any(event["event"] == "mend" for event in cluster.events("job"))
    story = f"the mend is {'made' if is_made else 'not made'}, and exits {mend.returncode}: {mend.text.splitlines()[:1]}"
    print(story)
    return [] if is_made == (mend.returncode == 0) else [story]


assert not trial(False), "the control went wrong"
conclude(trial(True), "the exit code told the truth")
