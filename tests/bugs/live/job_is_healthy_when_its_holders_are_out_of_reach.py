"""An antenna is dead, and `kahn status` runs on a machine that reaches the store and the leader, but not the holders (a network namespace,
which needs the right to make one). It gives `durable` as null, since it could not look at the journal, and yet its verdict is `healthy`.
Right: `losing_input`, as with the holders in reach, or `unchecked`, which docs/watching.md has for a journal that could not be checked."""

import contextlib
import ctypes
import socket
import subprocess
import sys
import threading
import time

from _live import Cluster, until, verdict

CLONE_NEWNET = 0x40000000


def relay(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)


def statuses_reaching(cluster, ports, count):
    """Runs `status` in a network of its own, from which only these ports are passed on."""
    listeners, found, is_ready = [], [], threading.Event()

    def apart():
        assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        listeners.extend(socket.create_server(("127.0.0.1", port)) for port in ports)
        is_ready.set()
        found.extend(cluster.status("night") for _ in range(count))

    def serve(listener):
        while True:
            inner, outer = listener.accept()[0], socket.create_connection(listener.getsockname())
            for pair in (inner, outer), (outer, inner):
                threading.Thread(target=relay, args=pair, daemon=True).start()

    thread = threading.Thread(target=apart)
    thread.start()
    assert is_ready.wait(10)
    for listener in listeners:
        threading.Thread(target=serve, args=[listener], daemon=True).start()
    thread.join()
    return found


with Cluster(4, start=False) as cluster:
    cluster.start(3)
    cluster.await_workers(1)
    cluster.start(0, 1, 2)
    cluster.await_workers(4)
    antennas = cluster.antennas(cluster.map({0: [0, 1, 2], 1: [0, 1, 2], 2: [0, 1, 2]}))
    start = int(time.time()) + 2
    cluster.submit("night", [0, 1, 2], start)
    until(start + 3)
    antennas.routes = {station: antennas.routes[station] for station in (0, 2)}
    until(start + 12)
    healths = lambda statuses: [status["verdict"]["health"] for status in statuses]
    near = healths(statuses_reaching(cluster, cluster.ports, 3))
    far = statuses_reaching(cluster, cluster.ports[3:], 6)
    print(
        "with the holders in reach:", near, "\nwithout:", healths(far), far[-1]["live_sources"]["antenna_1"]
    )
    if set(near) != {"losing_input"}:
        print("the control has failed")
        sys.exit(2)
    wrong = healths(far).count("healthy")
    verdict(
        wrong
        and f"{wrong} of {len(far)} verdicts are `healthy`, with an antenna dead and the journal out of reach",
        "no verdict was `healthy`",
    )
