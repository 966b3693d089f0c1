"""Live input that nothing has read is kept, also if its stream has ended and all of it fits in the source's channel.

A zip takes 5 of 100 fed tokens, and then its other input ends. In the control the stream stays open.
"""

import subprocess

from _core import KAHN, Cluster, Net, verdict

SIZE, FED, USED = 256, 100, 5


def is_kept(name, *flags):
    n = Net(name)
    n.chain(n.p("input", "live", size=SIZE), n.p("pair", "zip") + ".1")
    n.chain(n.p("clock", "count", tokens=USED, rate=1), "pair", n.p("out", "sink"))
    assert cluster.submit(n).returncode == 0
    fed = b"".join(bytes([i]) * SIZE for i in range(FED))
    subprocess.run([KAHN, "feed", name, "input", *flags, "--store", cluster.store], input=fed, check=True)
    status = cluster.wait(name)
    assert (status["state"], status["sinks"]["out"]["saved_bytes"]) == ("finished", 8 * USED), status
    assert cluster.kahn("export", name, f"{cluster.dir}/{name}", "--input").returncode == 0
    kept = open(f"{cluster.dir}/{name}/input.bin", "rb").read()
    print(
        f"{name}: {USED * SIZE} of {len(fed)} bytes are used, and {len(kept)} kept; {status['live_sources']}"
    )
    return kept.endswith(fed[USED * SIZE :])


with Cluster() as cluster:
    cluster.worker()
    assert is_kept("control", "--keep-open"), "the control failed"
    is_right = is_kept("trial")
verdict(is_right, f"the unread input is {'kept' if is_right else 'deleted'}")
