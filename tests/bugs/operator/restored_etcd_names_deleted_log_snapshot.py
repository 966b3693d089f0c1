"""A store whose log's snapshot is over 256 KiB (one job has 2,400 sinks) loses etcd. Its snapshot is put back, and `init --restored` is run.
Right: that works, and a job that had finished before the snapshot can be read. The control has 200 sinks."""

from _operators import *


def trial(sinks):
    with Site() as site:
        store, etcd = site.dir / "store", Etcd(site).start()
        site.kahn(store, "init", "--etcd", etcd.url)
        workers = site.workers(store)
        site.kahn(
            store,
            "submit",
            site.network(
                "monday", {"n": {"kind": "count", "tokens": 1000}, "out": {"kind": "sink"}}, [("n", "out")]
            ),
        )
        site.kahn(store, "wait", "monday")
        monday = site.kahn(store, "cat", "monday", "out").stdout
        processes = {"n{i}": {"kind": "count", "rate": 2}, "out{i}": {"kind": "sink"}}
        site.kahn(
            store, "submit", site.network("tuesday", processes, [("n{i}", "out{i}")], ranges={"i": sinks})
        )

        def trimmed():
            reply = etcd.ctl(
                "get",
                "--print-value-only",
                f"kahn/{json.loads((store / 'kahn-store.json').read_text())['cluster']}/trimmed",
            )
            return int(reply.stdout)

        def run_on():
            """Until the log has been compacted twice. The time that this takes is no part of the check."""
            for _ in range(2):
                before = trimmed()
                until(lambda: trimmed() > before, 200, "the log is compacted", 0.5)

        run_on()
        site.kill(*workers)
        etcd.save()
        workers = site.workers(store)
        run_on()
        site.kill(*workers)
        etcd.restore()
        init = site.kahn(store, "init", "--restored", check=False)
        cat = site.kahn(store, "cat", "monday", "out", check=False)
        print(
            f"{sinks} sinks: init --restored exited {init.returncode} ({init.said})\n  cat of the finished job exited {cat.returncode} ({cat.said})"
        )
        return cat.stdout == monday


assert trial(200), "the control fails"
verdict(
    not trial(2400)
    and "after etcd's snapshot is put back, `init --restored` fails and no job of the store can be read",
    "the restored store opens, and the finished job is whole",
)
