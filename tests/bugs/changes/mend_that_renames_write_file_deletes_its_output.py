"""A mend renames a `write_file` sink that has `replace = true`, and keeps its path.
Right: the mend is refused, or the file keeps what this job has written to it."""

import os

from _changes import Cluster, conclude, network, values


def trial(name):
    with Cluster(2, ["--allow-programs"]) as cluster:
        path = cluster.path("out.bin")

        def job(sink, group):
            processes = {"src": {"kind": "count", "tokens": 5000, "rate": 1000, "group": group}}
            return network(
                "job",
                processes | {sink: {"kind": "write_file", "path": path, "replace": True}},
                [f"src>{sink}"],
            )

        cluster.submit(job("out", "a"))
        cluster.until(lambda: os.path.exists(path) and os.path.getsize(path) > 16000)
        mend = cluster.submit(job(name, "b"), "--mend", check=False)
        end = cluster.run("wait", "job", check=False)
        with open(path, "rb") as file:
            out = values(file.read())
        story = f"out -> {name}: mend exit {mend.returncode}, wait exit {end.returncode}, and the file begins at value {out[0]}"
        print(story)
        return [] if list(out[:2000]) == list(range(2000)) else [story]


assert not trial("out"), "the control went wrong"
conclude(trial("out_0"), "the file keeps its beginning")
