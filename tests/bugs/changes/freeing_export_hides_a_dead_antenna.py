"""One antenna of a running observation sends only zeros, and the output is exported with `--free`.
Right: a minute of sky later, `status` still says `bad_data`, or says that the data is unchecked."""

import subprocess
import time

import numpy as np
from _changes import Cluster, conclude

ARRAY = """
latitude = -26.7
longitude = 116.67
start = 2027-01-05T14:00:00Z
sample_rate = 250000
centre_frequency = 150e6
channels = 64
input = { kind = "live" }
beams = [{ ra = 69.32, dec = -47.25 }]
antennas = [{ position = [0, 0, 0] }, { position = [19, 4, 0] }, { position = [-7, 25, 0] }]
"""

with Cluster(1, ["--memory", "1GiB"]) as cluster:
    with open(cluster.path("array.toml"), "w") as file:
        file.write(ARRAY)
    cluster.run("observe", "--array", "array.toml", "--name", "night", "--submit")
    feeders = [cluster.spawn("feed", "night", f"antenna_{n}", stdin=subprocess.PIPE) for n in range(3)]
    random = np.random.default_rng(1)

    def status_after(seconds):
        saved = cluster.saved("night", "rfi_log")
        for _ in range(seconds):
            for antenna, feeder in enumerate(feeders):
                feeder.stdin.write(
                    (random.normal(0, 16, 500000) * (antenna != 2)).round().astype(np.int8).tobytes()
                )
                feeder.stdin.flush()
        fed_at = time.time()
        cluster.until(lambda: cluster.saved("night", "rfi_log") >= saved + seconds // 20 * 48)
        time.sleep(3)
        status = cluster.status("night")
        print(status["verdict"], status.get("data_unchecked"))
        # Feeds that have paused for so long make a true stall.
        assert status["verdict"]["health"] != "stalled" or time.time() - fed_at >= 4, "a false stall"
        return status

    status_after(40)
    cluster.run("export", "night", "plain")
    verdict = status_after(60)["verdict"]
    is_named = verdict["health"] in ("bad_data", "stalled") and "come from antenna 2" in str(verdict)
    assert is_named, "the control, a plain export, went wrong"
    cluster.run("export", "night", "archive", "--free")
    status = status_after(60)
    is_told = status.get("data_unchecked") or "antenna 2" in str(status["verdict"])
    conclude(
        [] if is_told else [f"60 s after export --free the verdict is {status['verdict']}"],
        "the dead antenna is still named",
    )
