"""A job finishes by itself (its `slice` has taken enough) while a feeder runs. The feeder is then given much more input.
Right: as on any finished job, `feed` exits 1."""

import subprocess
import time
from pathlib import Path

from _changes import Cluster, conclude, network

processes = {"src": {"kind": "live"}, "first": {"kind": "slice", "take": 100}, "out": {"kind": "sink"}}
with Cluster(2) as cluster:
    cluster.submit(network("job", processes, ["src>first", "first>out"]))
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    feeder = cluster.spawn("feed", "job", "src", "--acks", "--keep-open", **pipes)
    feeder.stdin.write(bytes(800))
    feeder.stdin.flush()
    cluster.run("wait", "job")
    control = cluster.run("feed", "job", "src", "--offset", 800, input=bytes(8), check=False)
    assert control.returncode == 1, "a feeder that starts now is refused"
    time.sleep(5)
    acks, said = feeder.communicate(b"\1" * 8_000_000, timeout=60)
    acknowledged = int(acks.split()[-1])
    held = cluster.run("export", "job", "input", "--input", check=False)
    kept = Path(cluster.path("input/src.bin")).read_bytes().count(1) if held.returncode == 0 else 0
story = f"5 s after the job finished, feed acknowledged {acknowledged - 800} more bytes and exited {feeder.returncode}"
story += f", saying {said.decode().strip() or 'nothing'}; export --input gives {kept} of them"
print(story)
conclude([story] if feeder.returncode != 1 else [], "the feeder was told")
