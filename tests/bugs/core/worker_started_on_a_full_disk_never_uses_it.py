"""A job has a spilled backlog in its checkpoint. Its worker is started again, with no `--disk-size`, while other files nearly fill
the file system (a tmpfs in a mount namespace of its own, so it needs root). Those are then deleted. The job waits for good, since
its "disks are full or failing", though the disk is empty: the worker keeps to what was free at its start.
Right: it goes on by itself, as it does if the files come just after the worker's start."""

import sys

from _saved_backlogs import *

if sys.argv[1:] != ["inside"]:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, os.path.abspath(__file__), "inside"])
BLOCKS = 1600


def trial(is_full_at_start):
    with Cluster() as c:
        volume = c.dir + "/volume"
        os.mkdir(volume)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "none", volume], check=True)

        def fill():
            subprocess.run(["fallocate", "-l", "500m", volume + "/other"], check=True)

        try:
            worker = c.worker("64MiB", disk=volume + "/disk")
            net, fed = held(BLOCKS)
            c.submit(fed)
            await_checkpoint(c, BLOCKS)
            c.kahn("cancel", "j")
            worker.kill()
            worker.wait()
            if is_full_at_start:
                fill()
            c.worker("64MiB", disk=volume + "/disk")
            until(lambda: c.kahn("workers").returncode == 0, 20, "leader")
            if not is_full_at_start:
                fill()
            c.submit(fed)
            time.sleep(5)
            os.remove(volume + "/other")
            found = outcome(c, net)
            print(f"full at the start: {is_full_at_start}; {found or 'finished'}")
            return found
        finally:
            subprocess.run(["umount", "--lazy", volume])


if trial(False):
    print("the control failed")
    sys.exit(2)
found = trial(True)
verdict(not found, f"40 s after its disk was emptied, the job is {found or 'finished'}")
