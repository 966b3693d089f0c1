"""Antennas send to a multicast group. After a power cut the workers start 5 s before the antennas' network has its address.

They try to join the group once, so all the rest of the night is a gap, though every packet reaches their machine.
Control: the network is up first. The script needs a network namespace of its own.
"""

import socket
import subprocess
import sys
import threading
import time

from _live import FPS, Cluster, comes_true, keep_time, packet, until, verdict

HOST, GROUP = "10.78.0.1", ("239.78.0.1", 12999)


def ip(*lines):
    for line in lines:
        subprocess.run(["ip", *line.split()], check=True)


def send(done):
    keep_time()
    frame = int(time.time() * FPS)
    while not done.is_set():
        try:
            with socket.socket(type=socket.SOCK_DGRAM) as out:
                out.bind((HOST, 12998))
                out.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(HOST))
                while not done.is_set():
                    frame += 1
                    until((frame + 1) / FPS)
                    out.sendto(packet(0, frame), GROUP)
        except OSError:
            pass


def trial(late_by):
    """The share of 10 s of frames that is saved, from 5 s after the network is back."""
    with Cluster(3) as cluster:
        array, done = cluster.array_file({0: [0, 1, 2]}), threading.Event()
        route = f'sender = "{HOST}", group = "{GROUP[0]}:{GROUP[1]}"'
        array.write_text(array.read_text().replace('sender = "127.0.0.1"', route))
        cluster.kahn("map", "--array", array)
        threading.Thread(target=send, args=(done,), daemon=True).start()
        start = int(time.time()) + 3
        cluster.submit("night", [0], start)
        assert comes_true(lambda: cluster.saved_seconds("night") > 2, 30)
        cluster.kill(0, 1, 2)
        if late_by:
            ip(f"addr del {HOST}/24 dev sky")
        cluster.start(0, 1, 2)
        cluster.await_workers(3)
        if late_by:
            time.sleep(late_by)
            ip(f"addr add {HOST}/24 dev sky")
        first = int(time.time() - start) + 5
        comes_true(lambda: cluster.saved_seconds("night") > first + 10, 35)
        done.set()
        count, zeros, wrong = cluster.judge("night", 0, start)
        assert not wrong
        print(
            cluster.status("night").get("cause"),
            [it for it in cluster.log("worker0").splitlines() if "WARN" in it][:3],
        )
        return len(set(range(first * FPS, min(count, (first + 10) * FPS))) - set(zeros)) / (10 * FPS)


ip(
    "link add sky type veth peer name far",
    f"addr add {HOST}/24 dev sky",
    "link set sky up",
    "link set far up",
)
if trial(0) < 0.9:
    print("the control failed")
    sys.exit(2)
share = trial(5)
verdict(
    share < 0.9 and f"the network is back, and {share:.0%} of the later frames are saved",
    "the group is joined",
)
