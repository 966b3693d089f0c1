"""An antenna sends to an IPv6 multicast group, and its listeners have two interfaces. The manual says that a group is joined on
the one that leads to the sender. It is joined on the default one, so the whole night is a gap, though every packet reaches the
machine. Right: the frames are saved, or `map` refuses. The control, station 0, sends to an IPv4 group on the same interface.
The script needs a network namespace of its own."""

import socket
import subprocess
import sys
import time

from _live import FPS, Cluster, keep_time, packet, until, verdict

SENDERS, GROUPS, PORT = ["10.78.0.1", "fd78::1"], ["239.78.0.1", "ff15::78"], 12999


def add_interface(name, *addresses):
    lines = [
        f"link add {name} type veth peer name {name}_far",
        f"link set {name} up",
        f"link set {name}_far up",
    ]
    for line in [*lines, *(f"addr add {address} dev {name}" for address in addresses)]:
        subprocess.run(["ip", *line.split()], check=True)
    time.sleep(3)


add_interface("office")
add_interface("sky", f"{SENDERS[0]}/24", f"{SENDERS[1]}/64")
four, six = (socket.socket(family, socket.SOCK_DGRAM) for family in (socket.AF_INET, socket.AF_INET6))
four.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(SENDERS[0]))
six.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_IF, socket.if_nametoindex("sky"))
with Cluster(3) as cluster, four, six:
    path = cluster.array_file({0: [0, 1, 2], 1: [0, 1, 2]})
    for out, sender, group in zip((four, six), SENDERS, (GROUPS[0], f"[{GROUPS[1]}]")):
        out.bind((sender, 0))
        route = f'sender = "{sender}", group = "{group}:{PORT}"'
        path.write_text(path.read_text().replace('sender = "127.0.0.1"', route, 1))
    if cluster.kahn("map", "--array", path, check=False).returncode == 2:
        verdict(None, "the group was refused")
    start = int(time.time()) + 4
    cluster.submit("night", [0, 1], start, 3)
    keep_time()
    for frame in range((start - 2) * FPS, (start + 5) * FPS):
        until((frame + 1) / FPS)
        for station, out in enumerate((four, six)):
            out.sendto(packet(station, frame), (GROUPS[station], PORT))
    cluster.reaches("night", "finished", 30)
    if cluster.judge("night", 0, start) != (3 * FPS, [], []):
        print("the control failed")
        sys.exit(2)
    count, zeros, _ = cluster.judge("night", 1, start)
    verdict(zeros and f"{len(zeros)} of {count} frames that were sent are zeros", "every frame was saved")
