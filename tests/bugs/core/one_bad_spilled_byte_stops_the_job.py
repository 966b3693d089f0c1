"""One byte of a spilled backlog is changed on a disk that is otherwise sound and nearly empty. The job must restart from its
checkpoint and finish, as it does with no damage."""

import glob

from _core import *

n = lagged(Net(), 65536, 2400, extra=2400)
n.d["processes"]["numbers"]["rate"] = 800


def scratch_files(w, disk):
    """A worker's spill files have no names, so they are reached through its descriptors."""
    for path in glob.glob(f"/proc/{w.pid}/fd/*"):
        try:
            if (
                os.readlink(path).startswith(disk + "/")
                and os.readlink(path).endswith("(deleted)")
                and os.stat(path).st_blocks >> 11 > 60
            ):
                yield path
        except OSError:
            pass


def trial(damage):
    with Cluster() as c:
        disk = os.path.realpath(c.dir) + "/disk"
        w = c.worker("64MiB", disk=disk)
        c.submit(n, "--workers", 1)
        end = time.time() + 60
        while not (files := list(scratch_files(w, disk))):
            assert time.time() < end, "nothing was spilled"
            time.sleep(0.02)
        if damage:
            with open(files[0], "r+b") as f:
                f.seek(50 << 20)
                byte = f.read(1)
                f.seek(50 << 20)
                f.write(bytes([byte[0] ^ 1]))
        s = c.wait(timeout=100)
        print(
            "damage" if damage else "no damage",
            "->",
            s["state"],
            [e.get("cause", e["event"]) for e in c.events() if e["event"] != "grow"],
        )
        return s["state"] == "finished" and is_same(s, n), s


assert trial(False)[0], "the control did not finish"
is_right, s = trial(True)
verdict(is_right, f"after one flipped bit the job is {s['state']}: {s['cause']}")
