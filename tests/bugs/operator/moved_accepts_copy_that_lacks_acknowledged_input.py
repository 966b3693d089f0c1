"""A store is copied, the original then acknowledges one more `feed`, and `init --moved` is run on the copy.
Right: the copy is refused as older than the log, or else has every acknowledged byte. The control copies after the feed."""

import os

from _operators import *


def trial(is_stale):
    with Site() as site:
        old, new, etcd = site.dir / "old", site.dir / "new", Etcd(site).start()
        site.kahn(old, "init", "--etcd", etcd.url)
        site.kahn(
            old,
            "submit",
            site.network(
                "night", {"sky": {"kind": "live", "size": 1024}, "out": {"kind": "sink"}}, [("sky", "out")]
            ),
        )
        sky = os.urandom(8192)
        site.kahn(old, "feed", "night", "sky", "--keep-open", input=sky[:4096])
        if is_stale:
            site.run("cp", "-a", old, new)
        site.kahn(old, "feed", "night", "sky", "--keep-open", "--offset", 4096, input=sky[4096:])
        if not is_stale:
            site.run("cp", "-a", old, new)
        moved = site.kahn(new, "init", "--moved", check=False)
        print(f"stale copy: {is_stale}; init --moved exited {moved.returncode} ({moved.said})")
        if moved.returncode != 0:
            return is_stale
        site.workers(new)
        site.kahn(new, "feed", "night", "sky", "--offset", len(sky))
        wait = site.kahn(new, "wait", "night", check=False, timeout=20)
        out = site.kahn(new, "cat", "night", "out").stdout
        print(
            f"  wait: {wait.returncode} ({wait.said[-300:]})\n  saved {len(out)} of {len(sky)} acknowledged bytes"
        )
        return out == sky


assert trial(False), "the control fails"
verdict(
    not trial(True)
    and "`init --moved` took a copy that lacks acknowledged input, and the job can never read it",
    "the older copy was refused",
)
