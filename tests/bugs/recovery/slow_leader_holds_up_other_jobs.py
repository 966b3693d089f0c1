"""The leader runs none of a job. Its link to etcd alone gets slower for 15 s, and then passes nothing.
Right: the job never stands still for more than 10 s, as when the link is cut at once."""

import contextlib
import socket
import sys
import time

from _history import Cluster, Proxy, chain, until


class Slower(Proxy):
    """It passes on all connections to etcd. Replies to one process come only every `self.gap` seconds."""

    most_bytes, passes_closes = 1 << 20, False
    is_marking, gap = False, 0

    def filters(self):
        unchanged = lambda data, _: data
        return unchanged, self.slowly if self.is_marking else unchanged

    def slowly(self, data, source):
        if self.gap:
            time.sleep(self.gap)
            with contextlib.suppress(BlockingIOError):
                data += source.recv(self.most_bytes, socket.MSG_DONTWAIT)
        return data


def longest_gap(delays):
    with Cluster() as cluster:
        proxy = Slower(cluster.etcd())
        until(
            lambda: cluster.kahn("init", "--etcd", proxy.url).returncode == 0,
            "etcd",
        )
        proxy.is_marking = True
        leader = cluster.worker()
        until(lambda: "this worker leads" in open(cluster.workers[leader].log).read(), "a leader")
        proxy.is_marking = False
        for _ in range(3):
            cluster.worker()
        cluster.await_workers(4)
        cluster.submit(chain("job", 1), "--workers", 1)
        until(lambda: cluster.saved("job"), "output")
        assert leader not in cluster.status("job")["workers"]
        began, saved, moved, longest, causes = time.time(), 0, time.time(), 0, set()
        while time.time() < began + 5 * len(delays) + 30:
            step = int((time.time() - began) / 5)
            proxy.gap = delays[step] if step < len(delays) else 1000
            status = cluster.status("job")
            causes.add(status["cause"])
            longest = max(longest, time.time() - moved)
            if status["sinks"]["out"]["saved_bytes"] > saved:
                saved, moved = status["sinks"]["out"]["saved_bytes"], time.time()
            time.sleep(0.1)
        print(
            f"delays {delays}, then cut: the job stood still for {longest:.1f} s; causes: {causes - {None}}"
        )
        return longest


control, tried = longest_gap([]), longest_gap([0.8, 1.5, 2.5, 4.5])
assert control < 10, "the control is too slow to judge by"
print(
    f"{'WRONG' if tried > 10 else 'RIGHT'}: the job stood still for {tried:.1f} s, and for {control:.1f} s if the link was cut at once"
)
sys.exit(tried > 10)
