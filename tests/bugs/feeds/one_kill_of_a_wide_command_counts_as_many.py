"""Eight processes run the same `command`, on the eight threads of one worker. All the running programs are killed at once, as by
`pkill`. When the job has recovered, that happens again, three times in all.

docs/files.md: a command that "is killed from outside" is run again, and docs/python-stages.md allows a program three such kills a minute.
Right: the job finishes. With --control there is one process."""

import contextlib
import os
import signal
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

WIDTH = 1 if "--control" in sys.argv else 8


def kill_all():
    """Each program has left a file with its id."""
    for path in list(running.iterdir()):
        path.unlink()
        with contextlib.suppress(ProcessLookupError):
            os.kill(int(path.name), signal.SIGKILL)


with Site() as site:
    (running := site.dir / "running").mkdir()
    script = f"touch {running}/$$; until [ -e {site.dir}/go ]; do sleep 0.2 >&2; done; cat"
    processes, channels = {}, []
    for n in range(WIDTH):
        processes[f"in_{n}"] = {"kind": "count", "tokens": 1, "group": str(n)}
        processes[f"run_{n}"] = {"kind": "command", "command": ["sh", "-c", script], "group": str(n)}
        processes[f"out_{n}"] = {"kind": "sink", "group": str(n)}
        channels += [f"in_{n}>run_{n}", f"run_{n}>out_{n}"]
    worker = site.launch_worker("--allow-programs", threads=WIDTH, memory="2GiB")
    site.call("submit", site.network_file(network("wide", processes, channels)))
    kills = 0
    while kills < 3:
        until(
            lambda: len(os.listdir(running)) == WIDTH or site.status("wide")["state"] == "failed",
            90,
            "all run",
        )
        if len(os.listdir(running)) < WIDTH:
            break
        # So that it sees all of them end at the same moment.
        worker.send_signal(signal.SIGSTOP)
        kill_all()
        worker.send_signal(signal.SIGCONT)
        kills += 1
    (site.dir / "go").touch()
    done = site.call("wait", "wide", check=False, timeout=90)
    verdict(done.returncode and f"after {kills} kills, {done.said}", "the job has finished")
