"""A running job fills the disk of its directory store, a tmpfs (this needs the right to mount one). The operator frees its twelve sinks
one by one, with `export --free --sink`. The sinks share their objects, so the first exports delete nothing, and each uses up a file of
the log's reserve. Then `export --free` and `cancel` fail for want of room, and `rm` refuses a job that has not stopped.
Right: kahn can make room again, as it can when one export takes all twelve sinks."""

import shutil
import sys

from _operators import Site, until, verdict

SINKS = [f"out_{number}" for number in range(12)]


def trial(selections):
    with Site() as site:
        disk = site.dir / "disk"
        disk.mkdir()
        site.run("mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", disk)
        try:
            store = disk / "store"
            processes = {"sky": {"kind": "count", "size": 512, "rate": 60}, "fork": {"kind": "fork"}}
            processes |= {sink: {"kind": "sink"} for sink in SINKS}
            channels = [("sky", "fork"), *((f"fork.{port}", sink) for port, sink in enumerate(SINKS))]
            site.kahn(store, "submit", site.network("night", processes, channels))
            site.workers(store, 1)
            is_full = lambda: shutil.disk_usage(disk).free < 8 << 10
            until(is_full, 60, "the disk fills")
            codes = []
            for selection in selections:
                # The job takes what room there is within half a minute. This only saves that wait.
                site.run("sh", "-c", f"cat /dev/zero >> {disk}/filler", check=False)
                done = site.kahn(
                    store, "export", "night", "archive", "--free", "--sink", selection, check=False
                )
                codes.append(done.returncode)
                if done.returncode:
                    break
            site.run("sh", "-c", f"cat /dev/zero >> {disk}/filler", check=False)
            cancel, removal = (site.kahn(store, word, "night", check=False) for word in ("cancel", "rm"))
            story = f"the exports exit {codes}, `cancel` {cancel.returncode} and `rm` {removal.returncode}"
            story += f" ({cancel.said[-90:]}; {removal.said})" if removal.returncode else ""
            print(f"one by one: {story}" if len(selections) > 1 else f"all at once: {story}")
            return story if removal.returncode else None
        finally:
            site.kill(*site.children)
            site.run("umount", disk)


if trial(["out_*"]):
    sys.exit(2)
verdict(trial(SINKS), "kahn made room again")
