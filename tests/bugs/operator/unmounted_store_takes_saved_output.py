"""The file system of a directory store with an etcd log is unmounted for three seconds under running workers (a bind mount; it needs root).
Right: the job pauses, or the unmount is refused, and all that was called saved can be read. The control leaves it mounted."""

from _operators import *


def trial(remounts):
    with Site() as site:
        disk, shared, etcd = site.dir / "disk", site.dir / "shared", Etcd(site).start()
        disk.mkdir(), shared.mkdir()
        site.run("mount", "--bind", disk, shared)
        try:
            store = shared / "store"
            site.kahn(store, "init", "--etcd", etcd.url)
            processes = {"n": {"kind": "count", "tokens": 12000, "rate": 1000}, "out": {"kind": "sink"}}
            site.kahn(store, "submit", site.network("night", processes, [("n", "out")]))
            site.workers(store)
            until(lambda: site.saved(store, "night") > 16000, 40, "some is saved", 0.3)
            if remounts and any(site.run("umount", shared, check=False).returncode == 0 for _ in range(20)):
                time.sleep(3)
                site.run("mount", "--bind", disk, shared)
            wait = site.kahn(store, "wait", "night", check=False)
            saved, cat = site.saved(store, "night"), site.kahn(store, "cat", "night", "out", check=False)
            print(
                f"remounted: {remounts}; wait exited {wait.returncode}; {saved} bytes are saved; cat gave {len(cat.stdout)} {cat.said[:150]}"
            )
            return len(cat.stdout) == saved
        finally:
            site.kill(*site.children)
            site.run("umount", shared, check=False)


assert trial(False), "the control fails"
verdict(
    not trial(True)
    and "output that the log calls saved was written under the bare mount point, and is not in the store",
    "all saved output is in the store",
)
