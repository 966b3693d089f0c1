"""A running job fills the disk of its directory store, a 24 MiB tmpfs (this needs the right to mount one).
Right: `export --free`, or `cancel` and `rm`, can make room again."""

import os
import shutil
import subprocess
import time

from _changes import Cluster, conclude, network


def trial(cancels_in_time):
    cluster = Cluster(2)
    disk = cluster.path("disk")
    os.mkdir(disk)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=24m", "tmpfs", disk], check=True)
    cluster.store = f"{disk}/store"
    with cluster:
        try:
            source = {"kind": "count", "size": 512, "rate": 10000}
            cluster.submit(network("job", {"src": source, "out": {"kind": "sink"}}, ["src>out"]))
            if cancels_in_time:
                cluster.until(lambda: cluster.saved("job", "out") > 4 << 20)
                cluster.run("cancel", "job")
                time.sleep(1)
                subprocess.run(f"cat /dev/zero > {disk}/filler", shell=True, stderr=subprocess.DEVNULL)
            else:
                cluster.until(lambda: shutil.disk_usage(disk).free < 2 << 20)
                time.sleep(25)
            commands = [
                ["export", "job", cluster.path("archive"), "--free"],
                ["cancel", "job"],
                ["rm", "job"],
            ]
            stories = []
            for command in commands[2 * cancels_in_time :]:
                done = cluster.run(*command, check=False)
                stories.append(f"{command[0]} exits {done.returncode}")
                print(stories[-1], done.text[-100:])
            is_freed = "export exits 0" in stories or "rm exits 0" in stories
            return (
                []
                if is_freed
                else [f"{', '.join(stories)}, and {shutil.disk_usage(disk).free} bytes are free"]
            )
        finally:
            cluster.kill_workers()
            subprocess.run(["umount", disk], check=True)


assert not trial(cancels_in_time=True), (
    "the control, a job that was cancelled before the disk filled, went wrong"
)
conclude(trial(cancels_in_time=False), "kahn made room again")
