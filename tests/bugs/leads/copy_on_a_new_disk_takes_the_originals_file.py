"""A directory store with its own log is the first thing on a new disk. It is backed up with `cp -a` to another new disk, where `objects/` gets the
same inode number. (The disks are tmpfs, or with --ext4 loop devices; both need root.) A job with a `write_file` has yet to start.
The backup is tried out beside the original, with test input. It writes the original's file, and the original's job then fails.
With --begun the original has written half of its file, and its disk is unmounted while the backup is tried.

Right: "A copy never changes the original, or the files that its jobs write". With --control the backup's disk has one other file."""

from _leads import *

SKY, IS_BEGUN = b"the sky!" * 1000, "--begun" in sys.argv

with Cluster() as site:
    data, backup, aside, file = (site.dir / name for name in ("data", "backup", "aside", "night.bin"))
    aside.mkdir()
    for disk in data, backup:
        disk.mkdir()
        if "--ext4" in sys.argv:
            site.execute("truncate", "-s", "64M", f"{disk}.image")
            site.execute("mkfs.ext4", "-q", f"{disk}.image")
            site.execute("mount", "-o", "loop", f"{disk}.image", disk)
        else:
            site.execute("mount", "-t", "tmpfs", "kahn-test", disk)
    try:
        site.store = data / "store"
        site.submit(
            "night", {"sky": {"kind": "live"}, "out": {"kind": "write_file", "path": str(file)}}, ["sky>out"]
        )
        if IS_BEGUN:
            site.start(1, "--allow-programs")
            site.call("feed", "night", "sky", "--keep-open", input=SKY[:4000])
            until(lambda: site.status("night")["live_sources"]["sky"]["trimmed"], 40, "a checkpoint")
            site.kill_workers()
        if CONTROL:
            (backup / "README").touch()
        site.execute("cp", "-a", data / "store", backup)
        print("the inodes of `objects`:", [(it / "store/objects").stat().st_ino for it in (data, backup)])
        contents = lambda: file.read_bytes() if file.exists() else b""
        before = contents()

        if IS_BEGUN:
            site.execute("mount", "--bind", data, aside)
            site.execute("umount", data)
        site.store = backup / "store"
        site.start(1, "--allow-programs")
        site.ask("feed", "night", "sky", "--offset", len(before), input=b"a test. " * 10)
        site.ask("wait", "night", timeout=8)
        print("the copy's job:", *(site.status("night")[key] for key in ("state", "cause")))
        site.kill_workers()
        added = len(contents()) - len(before)

        if IS_BEGUN:
            site.execute("mount", "--bind", aside, data)
        site.store = data / "store"
        site.start(1, "--allow-programs")
        site.call("feed", "night", "sky", input=SKY)
        done = site.ask("wait", "night", timeout=20)
        conclude(
            added or done.returncode or contents() != SKY,
            f"the copy wrote {added} bytes to the original's file, and the original's `wait` exits {done.returncode}: {done.said}",
            "the original has written its file",
        )
    finally:
        end(*site.children)
        site.execute("umount", data, backup, aside, check=False)
