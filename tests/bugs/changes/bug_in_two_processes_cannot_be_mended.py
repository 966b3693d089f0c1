"""The same faulty stage runs in two processes, and both meet the token that it fails on. The job is then mended.
Right: the mend is taken, as it is for one such process, and every line is saved once."""

import subprocess
import time

from _changes import Cluster, conclude, network

LINES = [b"badbad1\n" if n == 60 else b"%07d\n" % n for n in range(80)]


def job(copies, script):
    processes, channels = {"src": {"kind": "live"}, "split": {"kind": "fork"}}, ["src>split"]
    for n in range(copies):
        processes[f"stage_{n}"] = {
            "kind": "command",
            "command": ["sh", "-c", script],
            "size": 64,
            "memory": "16MiB",
        }
        processes[f"out_{n}"] = {"kind": "sink"}
        channels += [f"split.{n}>stage_{n}", f"stage_{n}>out_{n}"]
    return network("job", processes, channels)


def trial(copies):
    with Cluster(2, ["--allow-programs"]) as cluster:
        broken, fixed = job(copies, "read x; test $x != badbad1 && echo $x"), job(copies, "cat")
        cluster.submit(broken)
        feeder = cluster.spawn("feed", "job", "src", stdin=subprocess.PIPE)
        for line in LINES:
            feeder.stdin.write(line)
            feeder.stdin.flush()
            time.sleep(0.04)
        feeder.stdin.close()
        feeder.wait()
        for attempt in range(1, 4):
            assert cluster.run("wait", "job", check=False).returncode == 1
            mend = cluster.submit(fixed, "--mend", check=False)
            if mend.returncode == 0:
                break
            # As the refusal advises.
            cluster.submit(broken)
            mend = cluster.submit(fixed, "--mend", check=False)
            if mend.returncode == 0:
                break
        cluster.run("wait", "job", check=False)
        is_whole = all(cluster.cat("job", f"out_{n}") == b"".join(LINES) for n in range(copies))
        story = f"{copies} failing: after {attempt} rounds the mend exits {mend.returncode}: {mend.text.splitlines()[:1]}"
        print(story)
        return [] if is_whole else [story]


assert not trial(1), "the control went wrong"
conclude(trial(2) or trial(2) or trial(2), "the job was mended")
