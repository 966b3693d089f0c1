"""A worker is cut off from etcd and the other workers while the `start` of a user's sink waits, and that then clears its file. The worker
is the leader in one trial, and not in the other. Right: the finished job keeps its rows. It builds a binary, and needs root, etcd and nft."""

from _operators import Etcd, Site, free_port, until, verdict
from _own_kinds import build
from _slow_start import MAIN

GROUP = 4000


def trial(leads):
    with Site() as site:
        own, port = build(site, "own", MAIN), free_port()
        site.kahn("store", "init", "--etcd", Etcd(site).start().url)

        def await_workers(count):
            def listed():
                lines = site.kahn("store", "workers", check=False).stdout.splitlines()
                return sum(line.startswith(b"127.0.0.1") for line in lines)

            until(lambda: listed() == count, 30, "the workers")

        # The plain binary can lead, but lacks the sink.
        if not leads:
            site.workers("store", 1)
            await_workers(1)
        line = [
            "worker",
            "--store",
            "store",
            "--threads",
            1,
            "--memory",
            "512MiB",
            "--listen",
            f"127.0.0.1:{port}",
        ]
        # Its group tells its packets from the others'.
        first = site.start("setpriv", "--regid", GROUP, "--keep-groups", own, *line)
        (site.dir / "slow").touch()
        processes = {"src": {"kind": "count", "tokens": 8}, "out": {"kind": "rows"}}
        site.kahn("store", "submit", site.network("job", processes, [("src", "out")]), binary=own)
        until((site.dir / "starting").exists, 30, "the sink starts")
        site.workers("store", 1, binary=own)
        await_workers(2 if leads else 3)
        site.run("nft", "add table ip cut; add chain ip cut out { type filter hook output priority 0; }")
        site.run(
            "nft", f"add rule ip cut out meta skgid {GROUP} drop; add rule ip cut out tcp dport {port} drop"
        )
        site.kahn("store", "wait", "job")
        (site.dir / "go").touch()
        until(
            lambda: (site.dir / "started").exists() or first.poll() is not None, 30, "the old start is over"
        )
        site.run("nft", "delete table ip cut")
        rows = (site.dir / "rows").stat().st_size // 8
        print(f"as the leader: {leads}; {rows} rows; its exit is {first.poll()}")
        return rows != 8 and f"a finished job of 8 tokens has {rows} rows"


wrong = [trial(leads) for leads in (False, True)]
verdict(wrong[0] or wrong[1], "the rows are kept")
