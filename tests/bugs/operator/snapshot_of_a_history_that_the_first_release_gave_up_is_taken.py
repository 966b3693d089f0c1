"""A job is fed one input, which a restore of a backup under df82f81 gives up, and then another. After an upgrade, etcd is
restored from a snapshot of the history that was given up. Right: that is refused, or the job keeps the second input. In the
control, today's build does all."""

from _operators import *

REAL = b"real-sky" * 4


def trial(binary):
    with Site() as site:
        store, etcd = site.dir / "store", Etcd(site).start()
        kahn = lambda *words, **more: site.kahn(store, *words, binary=binary, **more)

        def run(stream):
            workers = site.workers(store, 1, binary=binary)
            kahn("feed", "job", "sky", input=stream)
            kahn("wait", "job", timeout=300)
            site.kill(*workers)

        kahn("init", "--etcd", etcd.url)
        kahn(
            "submit",
            site.network("job", {"sky": {"kind": "live"}, "out": {"kind": "sink"}}, [("sky", "out")]),
        )
        etcd.save("backup.db")
        site.run("cp", "-a", store, "backup")
        run(b"given-up" * 4)
        etcd.save("given-up.db")
        etcd.restore("backup.db")
        shutil.rmtree(store)
        site.run("cp", "-a", "backup", store)
        kahn("init", "--restored")
        run(REAL)
        assert site.kahn(store, "cat", "job", "out").stdout == REAL

        etcd.restore("given-up.db")
        restored = site.kahn(store, "init", "--restored", check=False)
        print(restored.returncode, restored.said)
        saved = site.kahn(store, "cat", "job", "out", check=False)
        return (
            restored.returncode == 0
            and saved.stdout != REAL
            and f"the sink now has {saved.stdout} {saved.said}"
        )


assert not (control := trial(KAHN)), control
verdict(trial(os.environ["OLD"]), "the job keeps its own history")
