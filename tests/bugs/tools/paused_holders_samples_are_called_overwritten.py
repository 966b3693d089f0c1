"""Between nights an antenna is mapped to three other listeners. Its former ones, which still hold its past, are then paused for a few
seconds. Meanwhile a stretch of that past is dumped, and a job that starts there is submitted.

Right: neither command says that the samples are gone. With --control nothing is paused."""

import signal
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "live"))
from _live import Cluster, comes_true, verdict

with Cluster(7) as cluster:
    workers = [n for n in range(7) if f"127.0.0.1:{cluster.ports[n]}" != cluster.leader()]
    former, new = workers[:3], workers[3:]
    cluster.map({0: former})
    cluster.antennas({0: [cluster.ports[n] for n in workers]})
    start = int(time.time()) + 2
    dump = lambda folder, second=start: ["dump", folder, "--from", second, "--seconds", 1]
    cluster.kahn(*dump("before"))
    time.sleep(1)
    cluster.map({0: new})
    cluster.kahn(*dump("later", int(time.time()) + 3))

    if "--control" not in sys.argv:
        cluster.signal(signal.SIGSTOP, *former)
    began = time.time()
    dumping = cluster.spawn([cluster.binary, *dump("during")], "dump")
    submitted = cluster.submit("night", [0], start, 1, check=False)
    comes_true(lambda: dumping.poll() is not None, began + 12 - time.time())
    cluster.signal(signal.SIGCONT, *former)
    dumping.wait(30)
    print(
        f"dump: {dumping.returncode}, {cluster.log('dump')}submit: {submitted.returncode}, {submitted.said}"
    )
    assert comes_true(lambda: cluster.kahn(*dump("after"), check=False).returncode == 0, 20)
    held = lambda folder: (cluster.dir / folder / "antenna_0.vdif").read_bytes()
    assert held("after") == held("before")
    said = {"dump": cluster.log("dump"), "submit": submitted.said}
    wrong = [f"`{command}`" for command, text in said.items() if "no longer hold" in text]
    verdict(
        wrong and f"{' and '.join(wrong)} said that the samples were no longer held, and they were",
        "no command called them gone",
    )
