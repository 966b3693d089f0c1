"""A machine's first worker, which may start before the store's file system is mounted."""

from _leads_store import *


def made_and_state(is_early):
    """Whether a store was made beneath the mount point, and the job's last state."""
    with Site() as site:
        disk, shared = site.dir / "disk", site.dir / "shared"
        disk.mkdir(), shared.mkdir()
        site.store = shared / "store"
        home = lambda name: {"HOME": str(site.dir / name), "XDG_STATE_HOME": str(site.dir / name / "state")}
        mount = lambda: site.run("mount", "--bind", disk, shared)
        start = lambda: site.worker("--disk", site.dir / "own", "--disk-size", "512MiB", env=home("new"))
        site.env |= home("old")
        mount()
        try:
            site.kahn("init", "--etcd", f"http://127.0.0.1:{site.etcd()}")
            site.kahn(
                "submit",
                site.network({"src": {"kind": "count", "tokens": 9}, "out": {"kind": "sink"}}, ["src>out"]),
            )
            if is_early:
                site.run("umount", shared)
            worker, is_made = start(), False
            if is_early:
                time.sleep(3)
                is_made = (site.store / "kahn-store.json").exists()
                mount()
            end = time.time() + 15
            while (state := site.status()["state"]) != "finished" and time.time() < end:
                time.sleep(0.5)
                if worker.poll() is not None:
                    said, worker = worker.log.read_text()[-200:], start()
                    print(f"the worker exited: {said.strip()}")
            print(f"early: {is_early}; another store was made: {is_made}; the job is {state}")
            return is_made, state
        finally:
            site.kill(*site.children)
            while site.run("umount", shared, check=False).returncode == 0:
                pass
