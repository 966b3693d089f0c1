"""A job has a large sink and a small one. The large one is exported and freed, which deletes the objects whose other bytes
the log also holds. The store is then moved whole, as docs/backups.md says.
Right: `kahn init --moved` takes the whole copy, and the small sink reads as before. With --control nothing is freed."""

from _ops import *

with Site() as site:
    etcd, old, new = Etcd(site).start(), site.dir / "store", site.dir / "moved"
    site.kahn(old, "init", "--etcd", etcd.url)
    processes = {
        "samples": {"kind": "count", "tokens": 200, "size": 1024, "rate": 100},
        "ticks": {"kind": "count", "tokens": 40, "rate": 20},
        "large": {"kind": "sink"},
        "small": {"kind": "sink"},
    }
    site.kahn(old, "run", site.network("night", processes, ["samples>large", "ticks>small"]), "--workers", 1)
    site.kahn(
        old, "export", "night", site.dir / "archive", "--sink", "large", *([] if CONTROL else ["--free"])
    )
    assert site.kahn(old, "cat", "night", "small").stdout == counted(40)

    site.run("cp", "-a", old, new)
    shutil.rmtree(old)
    moved = site.kahn(new, "init", "--moved", check=False)
    read = site.kahn(new, "cat", "night", "small", check=False)
    is_right = moved.returncode == 0 and read.stdout == counted(40)
    verdict(
        not is_right
        and f"`init --moved` of a whole copy exits {moved.returncode}: {' '.join(moved.said.split())}",
        "the moved store is taken, and the small sink is whole",
    )
