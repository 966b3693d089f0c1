"""A worker, or a `submit` and a `feed`, start before the store's file system is mounted (a bind mount; it needs root). The worker is restarted whenever
it exits. Right: they wait or are refused; once it is mounted the worker runs the job, and no acknowledged input is missing. The control mounts first."""

from _leads_store import *


def trial(early):
    with Site() as site:
        disk, shared = site.dir / "disk", site.dir / "shared"
        disk.mkdir(), shared.mkdir()
        site.store = shared / "store"
        mount = lambda: site.run("mount", "--bind", disk, shared)
        line = lambda name: site.network(
            {"src": {"kind": "live"}, "out": {"kind": "sink"}}, ["src>out"], name
        )
        start = lambda: site.worker("--disk", site.dir / "own", "--disk-size", "512MiB")
        mount()
        try:
            site.kahn("init", "--etcd", f"http://127.0.0.1:{site.etcd()}")
            if early == "worker with a used disk":
                worker = start()
                until(lambda: b'"address"' in site.kahn("workers", "--json", check=False).stdout, "a worker")
                site.kill(worker)
            site.kahn("submit", line("job"))
            site.kahn("feed", "job", "src", input=numbers(0, 1000))
            if early:
                site.run("umount", shared)
            if early == "submit":
                codes = [
                    site.kahn(*words, input=numbers(0, 1000), check=False).returncode
                    for words in (["submit", line("new")], ["feed", "new", "src"])
                ]
                mount()
                found = site.kahn("status", "new", check=False)
                print(
                    f"{early}: submit and feed exit {codes}; once it is mounted, status exits {found.returncode} {found.said}"
                )
                return (
                    codes == [0, 0]
                    and found.returncode
                    and "a job and its acknowledged input went to a new store under the mount point"
                )
            worker, exits = start(), []
            for second in range(15):
                if second == 2 and early:
                    mount()
                time.sleep(1)
                if worker.poll() is not None:
                    exits.append((worker.returncode, worker.log.read_text().strip().splitlines()[-1][-130:]))
                    worker = start()
            state = site.status()["state"]
            print(
                f"{early or 'mounted first'}: the job is {state}; the worker exited {len(exits)} times: {list(dict.fromkeys(exits))}",
                flush=True,
            )
            return state != "finished" and f"a {early} never joins its cluster"
        finally:
            site.kill(*site.children)
            while site.run("umount", shared, check=False).returncode == 0:
                pass


assert not trial(None), "the control fails"
verdict(
    [trial("worker with an empty disk"), trial("worker with a used disk"), trial("submit")],
    "nothing took the bare mount point for a new store",
)
