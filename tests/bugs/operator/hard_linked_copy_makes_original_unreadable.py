"""A stopped directory store is copied with hard links (`cp -al`), and a job is run in the copy.
"A copy never changes the original": it must still be readable. The control copies with `cp -a`."""

from _operators import *


def trial(flags):
    with Site() as site:
        store, copy = site.dir / "store", site.dir / "copy"
        job = lambda name: site.network(
            name, {"n": {"kind": "count", "tokens": 100}, "out": {"kind": "sink"}}, [("n", "out")]
        )
        site.kahn(store, "run", job("monday"))
        site.run("cp", flags, store, copy)
        site.kahn(copy, "run", job("trial"), check=False)
        cat = site.kahn(store, "cat", "monday", "out", check=False)
        print(f"cp {flags}: cat on the original exited {cat.returncode} {cat.said}")
        return len(cat.stdout) == 800


assert trial("-a"), "the control fails"
verdict(
    not trial("-al") and "after a run in the copy, the original's log is refused as damaged",
    "the original is as it was",
)
