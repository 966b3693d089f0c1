"""`export --input` is interrupted with Ctrl-C, and run again.
Right: no short file has the final name, and the second export gives the whole input."""

import os
import signal
import subprocess

from _changes import Cluster, conclude, network

DATA = os.urandom(1 << 20) * 256

with Cluster(0) as cluster:
    cluster.submit(
        network("job", {"src": {"kind": "live", "size": 4096}, "out": {"kind": "sink"}}, ["src>out"])
    )
    cluster.run("feed", "job", "src", "--keep-open", input=DATA)
    cluster.run("export", "job", cluster.path("control"), "--input")
    assert os.path.getsize(cluster.path("control", "src.bin")) == len(DATA), "the control went wrong"

    folder = cluster.path("input")
    export = cluster.spawn("export", "job", folder, "--input", stdout=subprocess.DEVNULL)

    def has_begun():
        try:
            return any(
                os.path.getsize(f"{at}/{name}") > 4096 for at, _, names in os.walk(folder) for name in names
            )
        except OSError:
            return False

    cluster.until(lambda: has_begun() or export.poll() is not None, step=0.001)
    export.send_signal(signal.SIGINT)
    export.wait()
    size = os.path.getsize(f"{folder}/src.bin") if os.path.exists(f"{folder}/src.bin") else None
    faults = []
    if size != len(DATA):
        again = cluster.run("export", "job", folder, "--input", check=False)
        faults += [f"src.bin is left with {size} of {len(DATA)} bytes"] if size is not None else []
        faults += (
            [f"the second export exits {again.returncode}: {again.text[-40:]}"] if again.returncode else []
        )
    conclude(faults, "no short file was left")
