"""A job takes ten tokens of a live source and finishes, while its feeder goes on sending for 8 s. Right: `feed` exits 1, as it
does when it is started on a finished job (the control). Wrong: it acknowledges all, says nothing and exits 0."""

import contextlib
from subprocess import PIPE

from _moves import *

with Cluster() as cluster:
    join(cluster, "256MiB")
    processes = {"in": {"kind": "live"}, "ten": {"kind": "slice", "take": 10}, "out": {"kind": "sink"}}
    cluster.submit(network("j", processes, [("in", "ten"), ("ten", "out")]))
    feeder = cluster.spawn(KAHN, "feed", "j", "in", "--acks", stdin=PIPE, stdout=PIPE, stderr=PIPE, bufsize=0)
    feeder.stdin.write(bytes(80))
    assert cluster.kahn("wait", "j").returncode == 0
    control = cluster.kahn("feed", "j", "in", "--offset", 80, input=bytes(8))
    print(f"a new feeder exits {control.returncode}: {control.stderr.decode().strip()}")
    assert control.returncode == 1, "the control fails too"
    with contextlib.suppress(BrokenPipeError):
        for _ in range(80):
            feeder.stdin.write(bytes(8000))
            time.sleep(0.1)
    acks, said = feeder.communicate(timeout=30)
    print(
        f"the running one exits {feeder.returncode}, with {int(acks.split()[-1])} bytes acknowledged: {said}"
    )
    is_wrong = feeder.returncode == 0
verdict(is_wrong and "input that nothing will read was confirmed, with exit 0 and no word", "it was told")
