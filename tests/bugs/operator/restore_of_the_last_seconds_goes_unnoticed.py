"""etcd's snapshot is taken, a running feeder has more bytes acknowledged, and at once it is killed and the snapshot is put back.
Right: commands refuse the older log, as they do if the feeder has had time to end (the control)."""

import subprocess

from _operators import *


def trial(is_killed):
    with Site() as site:
        store, etcd = site.dir / "store", Etcd(site).start()
        site.kahn(store, "init", "--etcd", etcd.url)
        processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
        site.kahn(store, "submit", site.network("night", processes, [("sky", "out")]))
        line = [KAHN, "feed", "--store", store, "night", "sky", "--acks", "--keep-open"]
        feeder = subprocess.Popen(
            line, env=site.env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
        )
        site.children.append(feeder)

        def feed(total):
            feeder.stdin.write(bytes(8))
            while int(feeder.stdout.readline()) < total:
                pass

        feed(8)
        time.sleep(7)
        etcd.save()
        feed(16)
        site.kill(feeder) if is_killed else feeder.communicate()
        etcd.restore()
        return site.kahn(store, "status", "night", check=False).returncode != 0


assert any(trial(False) for _ in range(3)), "the control fails"
verdict(
    not all(trial(True) for _ in range(3)) and "8 acknowledged bytes are gone, unnoticed",
    "the loss was noticed",
)
