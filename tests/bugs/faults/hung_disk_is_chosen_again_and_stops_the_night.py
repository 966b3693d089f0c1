"""One listener's disk stops answering, and its worker stays up. The other two listeners hear every frame, and there are two spares.

Right: every antenna goes on. One sound disk takes 0.2 s to sync, which widens the moment that the bug needs.
With --control that whole worker is paused instead.
"""

from _listeners import *

WORKERS, HUNG, SLOW, WATCH, LONGEST_WAIT = 5, 0, 1, 42, 16
SLOW_SYNC = ["strace", "-D", "-fqq", "--seccomp-bpf", "-o", os.devnull, "--trace=fdatasync"]
SLOW_SYNC += ["--inject=fdatasync:delay_exit=200ms"]
LISTENERS = dict(enumerate(2 * list(itertools.permutations(range(3)))))

with Cluster(WORKERS, start=False) as cluster, Volume(cluster, HUNG) as volume:
    for n in range(WORKERS):
        cluster.start(n, within=SLOW_SYNC if n == SLOW else ())
    cluster.await_workers(WORKERS)
    cluster.antennas(cluster.map(LISTENERS))
    cluster.submit("night", LISTENERS, int(time.time()) + 2, None, "--workers", 3)
    require(comes_true(lambda: cluster.saved_seconds("night") > 1, 30), "the night did not begin")

    cluster.signal(signal.SIGSTOP, HUNG) if IS_CONTROL else volume.freeze()
    stood = longest_standstill(cluster, "night", WATCH, LONGEST_WAIT)
    print(*stall_causes(cluster, "night"), sep="\n")
    verdict(
        stood >= LONGEST_WAIT and f"the night has stood still for {stood:.0f} s, beside four sound disks",
        f"it never stood still for over {stood:.0f} s",
    )
