"""A store lives on, while its backup is tried out at the same path on another machine, with a new etcd. Both machines see a job's
`write_file`. Right: the backup leaves that to the original. In the control it has another path."""

from _operators import *


def is_file_made(has_same_path):
    with Site() as site:
        store, backup, file = site.dir / "store", site.dir / "backup", site.dir / "night.dat"
        etcd = Etcd(site).start()
        site.kahn(store, "init", "--etcd", etcd.url)
        processes = {"in": {"kind": "live", "size": 8}, "out": {"kind": "write_file", "path": str(file)}}
        site.kahn(store, "submit", site.network("night", processes, [("in", "out")]))
        etcd.save()
        site.run("cp", "-a", store, backup)
        # The other machine has mounts of its own, in which the original is out of sight.
        own = store if has_same_path else backup
        machine = ["unshare", "--mount", "sh", "-c", f'mount --bind backup {own} && exec "$@"', "sh", KAHN]
        kahn = lambda *words, **more: site.run(*machine, *words, "--store", own, **more)
        kahn("init", "--etcd", Etcd(site, "other").restore().url, "--restored")
        site.start(
            *machine, "worker", "--store", own, "--threads", 1, "--memory", "512MiB", "--allow-programs"
        )
        cause = lambda: json.loads(kahn("status", "night", "--json").stdout)["cause"] or ""
        until(lambda: file.exists() or file.name in cause(), 120, "it runs")
        return file.exists()


assert not is_file_made(False), "the control fails"
verdict(is_file_made(True) and "the backup has taken the original's file", "the file is left to the original")
