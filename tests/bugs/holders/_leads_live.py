"""The cluster of `live/_live.py`, and one whose workers stand in two racks."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "live"))
from _live import *

HERE, THERE = "10.77.0.1", "10.77.0.2"


def shell(*words, **more):
    subprocess.run(list(map(str, words)), check=True, **more)


class AntennaOfBothRacks(Sender):
    def __init__(self, listeners, far_one_misses):
        super().__init__(listeners=listeners, far_one_misses=far_one_misses)

    def send(self, out, frame):
        for listener in self.listeners[: 2 if self.far_one_misses(frame) else 3]:
            out.sendto(packet(0, frame), listener)


class Racks(Cluster):
    """Workers 0 to 2 are in this network namespace, which must be the script's own, and 3 to 5 in another. All reach the store."""

    hosts = [HERE] * 3 + [THERE] * 3

    def __init__(self):
        super().__init__(6, start=False)

    def connect(self):
        other = self.spawn(["unshare", "-n", "sleep", "1200"], "namespace")
        assert comes_true(
            lambda: os.readlink(f"/proc/{other.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10
        )
        self.enter = ["nsenter", "-t", other.pid, "-n"]
        shell("ip", "link", "add", "e0", "type", "veth", "peer", "name", "e0", "netns", other.pid)
        for enter, host in ([], HERE), (self.enter, THERE):
            for words in "link set lo up", f"addr add {host}/24 dev e0", "link set e0 up":
                shell(*enter, "ip", *words.split())
        self.start(*range(6))
        self.await_workers(6)

    def start(self, *numbers):
        for n in numbers:
            super().start(n, host=self.hosts[n], within=self.enter if n > 2 else [])

    def send_to_both(self, far_one_misses):
        """Station 0 sends every frame to workers 0 and 1, and to worker 3 those that it does not miss."""
        array, listeners = (
            self.array_file({0: [0, 1, 3]}),
            [(self.hosts[n], self.ports[n]) for n in (0, 1, 3)],
        )
        array.write_text(
            array.read_text()
            .replace(f"127.0.0.1:{self.ports[3]}", f"{THERE}:{self.ports[3]}")
            .replace("127.0.0.1", HERE)
        )
        self.kahn("map", "--array", array)
        self.senders.append(AntennaOfBothRacks(listeners, far_one_misses))
        return self.senders[-1]

    def cut(self, packets_too=False):
        what = "" if packets_too else "meta l4proto tcp"
        rule = f'table ip t {{\nchain i {{ type filter hook input priority 0;\niifname "e0" {what} drop\n}}\n}}\n'
        shell(*self.enter, "nft", "-f", "-", input=rule.encode())

    def repair(self):
        shell(*self.enter, "nft", "flush", "ruleset")

    def epochs(self):
        lines = sorted(
            line for n in range(6) for line in self.log(f"worker{n}").splitlines() if "is held by" in line
        )
        return "\n".join(f"  {line[11:22]} {line.split(': ', 1)[1]}" for line in lines)


def apart(script, case):
    """Runs a script's trial in a network namespace of its own, and returns whether it went wrong."""
    done = subprocess.run(
        ["unshare", "-n", sys.executable, script, *map(str, case)], stdout=subprocess.PIPE, text=True
    )
    print(done.stdout, end="")
    assert done.returncode in (0, 10), "the set-up failed"
    return bool(done.returncode)
