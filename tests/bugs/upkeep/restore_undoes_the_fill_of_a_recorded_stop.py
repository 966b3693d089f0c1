"""While no worker is up, a job in lockstep is stopped with `--fill-gaps`, since one of its two sources is short. `stop` exits 0, and
says that the job finishes when it next runs. etcd is then lost, and an older snapshot is put back with `init --restored`.

Right: the job finishes, with the short source filled. With --control etcd is not lost."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.etcd import Etcd
from _harness.stores import Stores
from _harness.verdicts import verdict

with Stores() as site:
    etcd = Etcd(site).start()
    site.kahn("store", "init", "--etcd", etcd.url)
    processes = {name: {"kind": "live", "size": 8} for name in "ab"}
    processes |= {f"out_{name}": {"kind": "sink"} for name in "ab"}
    site.kahn("store", "submit", site.network("job", processes, ["a>out_a", "b>out_b"], lockstep=True))
    etcd.save()
    site.kahn("store", "feed", "job", "a", "--keep-open", input=b"a" * 32)
    site.kahn("store", "feed", "job", "b", "--keep-open", input=b"b" * 8)
    print(site.kahn("store", "stop", "job", "--fill-gaps").stdout.decode().strip())
    if "--control" not in sys.argv:
        etcd.restore()
        print(site.kahn("store", "init", "--restored", "--take-over").said)
    site.workers("store", 2)
    waited = site.kahn("store", "wait", "job", check=False, timeout=20)
    status, saved = site.status("store", "job"), site.kahn("store", "cat", "job", "out_b").stdout
    print(status["live_sources"], status.get("stall"))
    verdict(
        (waited.returncode or saved != b"b" * 8 + bytes(24))
        and f"`wait` gave {waited.returncode}, the job is {status['state']}, and `out_b` has {saved}",
        "the job has finished, with its short source filled",
    )
