"""A job that ends in `write_file` is cancelled, or loses its workers. It is given a `set` or a `--mend`, and goes on.
Right: the job finishes, and the file keeps what it had. (Or the mend is refused, and the job goes on as it was.)"""

import subprocess
import time

from _changes import Cluster, conclude, network


def trial(halt, change):
    with Cluster(2, ["--allow-programs"]) as cluster:
        path = cluster.path("out.bin")

        def job(factor):
            processes = {
                "src": {"kind": "count", "tokens": 4000, "rate": 1000},
                "scale": {"kind": "map", "mul": factor},
                "out": {"kind": "write_file", "path": path},
            }
            return network("job", processes, ["src>scale", "scale>out"])

        def written():
            try:
                with open(path, "rb") as file:
                    return file.read()
            except FileNotFoundError:
                return b""

        cluster.submit(job(1))
        cluster.until(lambda: len(written()) > 1500 * 8)
        if halt == "cancel":
            cluster.run("cancel", "job")
        else:
            cluster.kill_workers()
        time.sleep(0.5)
        before = written()
        if change == "set":
            cluster.spawn("set", "job", "scale", "mul=3", stdout=subprocess.DEVNULL)
            cluster.until(lambda: cluster.status("job")["changes"])
        if change != "mend" or cluster.submit(job(3), "--mend", check=False).returncode:
            cluster.submit(job(1))
        while len(cluster.workers) < 2:
            cluster.start_worker()
        end = cluster.run("wait", "job", check=False)
        story = f"{halt}, then {change}: wait exits {end.returncode}"
        if end.returncode:
            cluster.submit(job(3 if change == "mend" else 1))
            story += f", and {cluster.run('wait', 'job', check=False).returncode} once submitted again"
        print(
            story,
            [one.get("at") for one in cluster.status("job")["changes"]],
            len(before) // 8,
            end.text[-110:],
        )
        return (
            []
            if end.returncode == 0 and written().startswith(before) and len(written()) == 32000
            else [story]
        )


assert not trial("cancel", "no change") + trial("kill", "no change"), "the control went wrong"
cases = [("cancel", "set"), ("kill", "set"), ("cancel", "mend")]
conclude(
    [fault for case in cases for fault in trial(*case) or trial(*case)],
    "every job finished with its file whole",
)
