"""A store with etcd is in use. Someone tries last night's backup out: `kahn init --store COPY --restored`, with no `--take-over`, but
without giving it an etcd of its own. It is called "a copy", and a worker runs on it for a few seconds.
Right: "A copy never changes the original": its worker lives, and all that it has saved and acknowledged stays. With --control the copy
gets the snapshot, in another etcd."""

from _ops import *

with Site() as site:
    etcd, store, copy = Etcd(site).start(), site.dir / "store", site.dir / "copy"
    feed = lambda at, *flags, **more: site.kahn(
        store, "feed", "job", "in", "--offset", 8 * at, *flags, input=counted(100, start=at), **more
    )
    site.kahn(store, "init", "--etcd", etcd.url)
    site.kahn(
        store, "submit", site.network("job", {"in": {"kind": "live"}, "out": {"kind": "sink"}}, ["in>out"])
    )
    feed(0, "--keep-open")
    etcd.save()
    site.run("cp", "-a", store, copy)

    (worker,) = site.workers(store, 1)
    feed(100, "--keep-open")
    until(lambda: site.saved(store, "job") == 1600, 30, "the original saves")

    own_etcd = ["--etcd", Etcd(site, "other").restore().url] if CONTROL else []
    tried = site.kahn(copy, "init", "--restored", *own_etcd, check=False)
    print("init exits", tried.returncode, tried.stdout.decode().strip(), tried.said)
    if tried.returncode == 0:
        (other,) = site.workers(copy, 1)
        time.sleep(6)
        site.kill(other)

    fed, read = feed(200, check=False), site.kahn(store, "cat", "job", "out", "--length", 1600, check=False)
    is_right = worker.poll() is None and fed.returncode == 0 and read.stdout == counted(200)
    verdict(
        not is_right
        and f"the original's worker has exited {worker.poll()}, and `cat` on the original says: {read.said}",
        "the original goes on",
    )
