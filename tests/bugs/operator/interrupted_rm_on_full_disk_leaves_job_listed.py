"""`kahn rm` of a cancelled job on a full disk (a tmpfs; it needs root) is killed, by strace, as it deletes the 20th file.
Right: `jobs` says that it is half removed, or the job is still whole. The control's disk has room."""

from _operators import *


def trial(is_full):
    with Site() as site:
        disk = site.dir / "disk"
        disk.mkdir()
        site.run("mount", "-t", "tmpfs", "-o", "size=16m", "kahn-test", disk)
        try:
            store = disk / "store"
            processes = {"n": {"kind": "count", "tokens": 100000, "rate": 1000}, "out": {"kind": "sink"}}
            site.kahn(store, "submit", site.network("night", processes, [("n", "out")]))
            workers = site.workers(store)
            until(lambda: len(list(store.glob("objects/jobs/*/output/*/*"))) > 100, 60, "output is saved")
            site.kahn(store, "cancel", "night")
            site.kill(*workers)
            if is_full:
                site.run("dd", "if=/dev/zero", f"of={disk}/other", "bs=4k", check=False)
            calls = "/^unlink"
            trace = ["strace", "-f", "-o", "/dev/null", "-e", f"trace={calls}"]
            trace += ["-e", f"inject={calls}:signal=KILL:when=20"]
            output = lambda: len(list(store.glob("objects/jobs/*/output/*/*")))
            before = output()
            assert site.run(*trace, KAHN, "rm", "--store", store, "night", check=False).returncode != 0
            assert 0 < output() < before, "it was not killed among the output"
            jobs, cat = site.kahn(store, "jobs"), site.kahn(store, "cat", "night", "out", check=False)
            told = jobs.stdout.decode() + jobs.said
            print(f"full: {is_full}; cat exited {cat.returncode}; jobs says:\n{told}")
            return "remov" in told or "kahn rm" in told or cat.returncode == 0
        finally:
            site.kill(*site.children)
            site.run("umount", disk)


assert trial(False), "the control fails"
verdict(
    not trial(True) and "the half deleted job is listed as an ordinary cancelled one, with its bytes saved",
    "the interrupted removal shows",
)
