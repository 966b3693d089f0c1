"""Three workers of 128 MiB have their `--disk` folders on one file system, as those of `kahn run --disk` do (here a tmpfs in a mount
namespace of its own, so it needs root). Each has a standing backlog of 160 MiB, half in memory and half on disk, and the job is well.
A checkpoint is committed, since each worker counts all of the free space as its own. Then one worker is killed and started again. A
restore puts whole backlogs on disk, where they don't fit together, so the job never runs again. Right: it finishes, as it does on a larger file system."""

import sys

from _saved_backlogs import *

if sys.argv[1:] != ["inside"]:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, os.path.abspath(__file__), "inside"])
BLOCKS = (2560,) * 3


def trial(room, kills):
    """`room` is in MiB, beyond the 256 that are always left."""
    with Cluster() as c:
        volume = c.dir + "/volume"
        os.mkdir(volume)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={256 + room}m", "none", volume], check=True)
        try:
            workers = []
            for i in range(len(BLOCKS)):
                workers.append(c.worker("128MiB", disk=f"{volume}/{i}"))
                time.sleep(0.5)
            net, fed = held(*BLOCKS)
            c.submit(fed, "--workers", len(BLOCKS))
            await_checkpoint(c, sum(BLOCKS), 20)
            if (status := c.status())["state"] != "running":
                print(f"the set-up failed: {status['state']} ({status['cause']})")
                sys.exit(2)
            if kills:
                workers[-1].kill()
                workers[-1].wait()
                c.worker("128MiB", disk=f"{volume}/{len(BLOCKS) - 1}")
                time.sleep(5)
            found = outcome(c, net)
            failures = [e["cause"] for e in c.events() if e["event"] == "failure"]
            print(
                f"room {room}, kills {kills}: {found or 'finished'}; {len(failures)} failures {failures[-1:]}"
            )
            return found
        finally:
            subprocess.run(["umount", "--lazy", volume])


if trial(420, False) or trial(700, True):
    print("a control failed")
    sys.exit(2)
found = trial(420, True)
verdict(not found, f"45 s after the restart of one worker, the job is {found or 'finished'}")
