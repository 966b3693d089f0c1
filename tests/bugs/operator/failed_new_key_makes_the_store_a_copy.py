"""etcd has reached its quota, which has then been raised, so only its alarm is left for kahn to take back. `init --new-key` is run, again, and then `--moved`, as it advises.
Right: whether or not it succeeds, the store can still be used. In the control, etcd never fills."""

from _operators import *


def trouble(is_filled):
    with Site() as site:
        store, etcd = site.dir / "store", Etcd(site, "etcd", "--quota-backend-bytes", 4 << 20).start()
        site.kahn(store, "init", "--etcd", etcd.url)
        processes = {"n": {"kind": "count"}, "out": {"kind": "sink"}}
        site.kahn(store, "submit", site.network("night", processes, [("n", "out")]))
        if is_filled:
            fill = lambda: etcd.ctl("put", "other", input=b"x" * 500_000, check=False)
            until(lambda: "space exceeded" in fill().said, 60, "etcd is full")
            site.kill(etcd.child)
            etcd.flags = ()
            etcd.start()
        for words in [("init", "--new-key"), ("init", "--new-key"), ("init", "--moved"), ("cancel", "night")]:
            done = site.kahn(store, *words, check=False)
            print(f"filled: {is_filled}; {' '.join(words)} exits {done.returncode}: {done.said}")
        return done.returncode and done.said


assert not trouble(False), "the control fails"
verdict(trouble(True), "the store can be used")
