"""`kahn set mul=2` reaches etcd, but its client hears nothing for some seconds. Meanwhile that change is made, and then a
`kahn set mul=3`. Right: two changes are logged, and the last is mul=3."""

import subprocess
import sys
import threading
import time

from _history import KAHN, Cluster, Proxy, until


class Loser(Proxy):
    """It passes a `set mul=2` on to etcd. If `has_won()`, that connection then gets no replies for some seconds, and is closed."""

    def __init__(self, port, seconds, has_won):
        self.seconds, self.has_won, self.losing = seconds, has_won, threading.Event()
        super().__init__(port, self.see)

    def see(self, request):
        return b"AskToSet" in request and b'"mul":2' in request and not self.losing.is_set() and self.lose

    def lose(self):
        if has_won := self.has_won():
            self.losing.set()
            time.sleep(self.seconds)
        return has_won


def changes(seconds):
    with Cluster() as cluster:
        proxy = Loser(cluster.etcd(), seconds, lambda: bool(cluster.status("job")["changes"]))
        until(
            lambda: cluster.kahn("init", "--etcd", proxy.url).returncode == 0,
            "etcd",
        )
        for _ in range(2):
            cluster.worker()
        processes = {
            "source": {"kind": "count", "rate": 1000},
            "scale": {"kind": "map"},
            "out": {"kind": "sink"},
        }
        cluster.submit(
            {
                "name": "job",
                "processes": processes,
                "channels": [{"from": "source", "to": "scale"}, {"from": "scale", "to": "out"}],
            }
        )
        until(lambda: cluster.saved("job"), "output")
        first = cluster.spawn(
            KAHN, "set", "job", "scale", "mul=2", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        assert proxy.losing.wait(20)
        began = time.time()
        until(
            lambda: any(change.get("at") for change in cluster.status("job")["changes"]), "the first change"
        )
        assert cluster.kahn("set", "job", "scale", "mul=3").returncode == 0
        code = first.wait(40)
        made = [(change["values"]["mul"], change.get("at")) for change in cluster.status("job")["changes"]]
        print(
            f"replies lost for {time.time() - began:.1f} s: the first `set` exits {code}; changes (mul, position): {made}"
        )
        return [mul for mul, _ in made]


assert changes(1) == [2, 3], "the control is wrong too"
tried = changes(12)
print(
    "RIGHT: each `set` was made once"
    if tried == [2, 3]
    else f"WRONG: two `set`s made the changes {tried}, so the later one was undone"
)
sys.exit(tried != [2, 3])
