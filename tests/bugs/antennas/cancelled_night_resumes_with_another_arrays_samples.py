"""A night is cancelled, and keeps its samples so that it can be resumed. Meanwhile `observe --submit` starts a night of
other antennas, on another host. Both arrays have stations 0 and 1, as they do by default. Then the first night is resumed.

Right: the second night is refused, or the first has its own antennas' samples. Control: there is no second night.
"""

from _nights import *

SECONDS, OTHER_HOST = 20, "127.0.0.9"


class OtherArray(Sender):
    def send(self, _, frame):
        if not self.sockets:
            self.sockets.append(socket.socket(type=socket.SOCK_DGRAM))
            self.sockets[0].bind((OTHER_HOST, 0))
        for station, ports in self.routes.items():
            for port in ports:
                self.sockets[0].sendto(
                    packet(station, frame, samples(station + 7, frame)), ("127.0.0.1", port)
                )


with Cluster(3) as cluster:
    cluster.start_all()
    routes = cluster.map({station: [0, 1, 2] for station in range(2)})
    start = int(time.time()) + 4
    antennas = cluster.send(routes, start)
    cluster.senders.append(OtherArray(routes=routes, sockets=[]))
    cluster.submit("west", routes, start, SECONDS)

    sleep_until(start + 3)
    cluster.kahn("cancel", "west")
    if not IS_CONTROL:
        array = cluster.array_file({0: None, 1: None}, sender=OTHER_HOST, name="east.toml")
        second = cluster.kahn(
            "observe", "--array", array, "--name", "east", "--channels", 64, "--submit", check=False
        )
        print(f"the second night: exit {second.returncode}; {second.said}")
    sleep_until(start + SECONDS - 2)
    cluster.submit("west", routes, start, SECONDS)

    require(cluster.finishes("west", 60), "the night did not finish")
    require(antennas.worst_delay < 0.15, "the sender was late")
    zeros, wrong = cluster.judge("west", 0, start)
    print("its gap and lost events:", cluster.causes("west"))
    verdict(
        (wrong or zeros)
        and f"the first night has the other array's samples at {spans(wrong)}, and zeros at {spans(zeros)}",
        "the first night has its own antennas' samples",
    )
