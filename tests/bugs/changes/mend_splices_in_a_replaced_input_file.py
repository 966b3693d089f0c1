"""A job's input file is replaced under its name, as a log is when it is rotated. Then another process is mended.
Right: the mend is refused or the job fails, as it does after a crash, or the job reads the file that it began with."""

import os

from _changes import Cluster, conclude, network

LINES = 400_000
OLD = "".join(f"old {n}\n" for n in range(LINES)).encode()
NEW = "".join(f"newer line {n}\n" for n in range(LINES)).encode()


def trial(how):
    with Cluster(2, ["--allow-programs"]) as cluster:

        def job(factor):
            processes = {
                "lines": {"kind": "read_lines", "path": cluster.path("server.log")},
                "tick": {"kind": "count", "step": 0, "rate": 50_000},
                "pace": {"kind": "select"},
                "out": {"kind": "sink"},
                "numbers": {"kind": "count", "tokens": 800, "rate": 100},
                "scale": {"kind": "map", "mul": factor},
                "other": {"kind": "sink"},
            }
            return network(
                "job", processes, ["tick>pace.0", "lines>pace.1", "pace>out", "numbers>scale", "scale>other"]
            )

        def put(text):
            with open(cluster.path("next"), "wb") as file:
                file.write(text)
            os.rename(cluster.path("next"), cluster.path("server.log"))

        put(OLD)
        cluster.submit(job(1))
        cluster.until(lambda: cluster.saved("job", "out") > 200_000)
        put(NEW)
        if how == "crash":
            cluster.kill_workers()
            cluster.start_worker()
        else:
            how += f" (exit {cluster.submit(job(2), '--mend', check=False).returncode})"
        end, out = cluster.run("wait", "job", check=False), cluster.cat("job", "out")
        lines = out.decode().splitlines()
        at = next((n for n, line in enumerate(lines) if line != f"old {n}"), None)
        story = f"after a {how} wait exits {end.returncode}; the sink goes {at and lines[at - 1 : at + 2]}"
        print(story, end.text[-90:])
        return [] if OLD.startswith(out) else [story]


assert not trial("crash"), "the control went wrong"
conclude(trial("mend"), "nothing of the other file was saved")
