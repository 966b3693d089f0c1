"""Injects faults into a cluster on this machine. The seed fixes their order and lengths, not their timing."""

import signal
import time
from collections.abc import Callable, Sequence
from random import Random

from . import garbage
from .cluster import WORKER_PORT, Cluster, Server
from .disk import Disk, slowed
from .hosts import CLIENT
from .limits import EXPLAIN_SECONDS, KILLED_SECONDS, RESUME_SECONDS
from .recorder import STOPPED, Recorder

LENGTHS = (0.3, 1.5, 3, 3, 5, 7, 12)
CLOCK_JUMPS = (5, 60, 3600)
# Faults through which the rest of the cluster can hold every job, and so must carry on.
SURVIVABLE = {"kill", "kill_leader", "restart", "pause", "pause_leader", "isolate", "isolate_leader"}
SURVIVABLE |= {"kill_etcd", "pause_etcd", "destroy", "power_cut_etcd", "lose", "lose_leader", "lose_etcd"}
# So long that a job which waits for the repair is found out.
FIXED_LENGTHS = {
    "lose": KILLED_SECONDS + 1,
    "lose_leader": KILLED_SECONDS + 1,
    "lose_etcd": EXPLAIN_SECONDS + 1,
}
SYNC_DELAYS = (0.1, 0.4, 1.5)
# It is told how long to last, and returns the hosts that it touched.
Fault = Callable[[float], list[str]]


def hosts_of(servers: Sequence[Server]) -> list[str]:
    return [server.host for server in servers]


class Injector:
    def __init__(self, cluster: Cluster, recorder: Recorder, seed: int) -> None:
        self.cluster, self.recorder, self.dice = cluster, recorder, Random(seed)
        self.hosts, self.workers = cluster.hosts, cluster.workers
        self.store = cluster.etcd + cluster.minio
        self.everyone = hosts_of([*self.workers, *self.store])

    def some(self, count: int) -> Sequence[Server]:
        return self.dice.sample(self.workers, count)

    def leader(self) -> Sequence[Server]:
        leaders = [member["address"].split(":")[0] for member in self.recorder.members if member["is_leader"]]
        return [worker for worker in self.workers if worker.host in leaders] or self.workers[:1]

    def kill(self, servers: Sequence[Server], seconds: float) -> list[str]:
        self.recorder.kill_feeders()
        for server in servers:
            server.process.kill()
        time.sleep(seconds)
        for server in servers:
            server.kill()
            server.start()
        return hosts_of(servers)

    def power_cut(
        self, servers: Sequence[Server], seconds: float, revive: Callable[[Disk], None] = Disk.mount
    ) -> list[str]:
        """The hosts fall silent, closing no connection, and come back with only what they had synced."""
        hosts = hosts_of(servers)
        self.hosts.drop(hosts, self.everyone)
        self.recorder.kill_feeders()
        for server in servers:
            server.kill()
        for disk in [self.cluster.disks[host] for host in hosts if host in self.cluster.disks]:
            disk.cut_power()
            revive(disk)
        time.sleep(seconds)
        self.hosts.heal()
        for server in servers:
            server.start()
        return hosts

    def pause(self, servers: Sequence[Server], seconds: float) -> list[str]:
        for server in servers:
            server.process.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        for server in servers:
            server.process.send_signal(signal.SIGCONT)
        return hosts_of(servers)

    def slow_down(self, servers: Sequence[Server], seconds: float) -> list[str]:
        with slowed([server.process.pid for server in servers], self.dice.choice(SYNC_DELAYS)):
            time.sleep(seconds + 3)
        return hosts_of(servers)

    def cut(self, side: Sequence[Server], seconds: float, other: list[str] | None = None) -> list[str]:
        hosts = hosts_of(side)
        self.hosts.cut(hosts, other or [host for host in self.everyone if host not in hosts])
        time.sleep(seconds)
        self.hosts.heal()
        return hosts

    def halves(self, seconds: float) -> list[str]:
        return self.cut([*self.some(len(self.workers) // 2), *self.cluster.etcd[:1]], seconds)

    def one_pair(self, seconds: float) -> list[str]:
        first, second = self.some(2)
        return [*self.cut([first], seconds, [second.host]), second.host]

    def one_way(self, seconds: float) -> list[str]:
        side = hosts_of(self.some(1))
        sides = [side, [host for host in self.everyone if host not in side]]
        self.dice.shuffle(sides)
        self.hosts.drop(*sides)
        time.sleep(seconds)
        self.hosts.heal()
        return side

    def flap(self, seconds: float) -> list[str]:
        side, period = self.some(self.dice.randint(1, 2)), self.dice.choice([0.3, 1, 3.2])
        for _ in range(1 + int(seconds / period / 1.5)):
            self.cut(side, period)
            time.sleep(period / 2)
        return hosts_of(side)

    def jump_clocks(self, servers: Sequence[Server], seconds: float, sign: int) -> list[str]:
        shift = sign * self.dice.choice(CLOCK_JUMPS)
        for offset, lasting in (shift, seconds + 1), (0, 1):
            for server in servers:
                self.cluster.clocks[server.host].shift(offset)
            time.sleep(lasting)
        return hosts_of(servers)

    def send_garbage(self, seconds: float) -> list[str]:
        """It counts as touching no host, so every job must go on."""
        ports = [(worker.host, WORKER_PORT) for worker in self.workers]
        garbage.send(ports, seconds, Random(self.dice.random()))
        return []

    def faults(self) -> dict[str, Fault]:
        etcd, minio, choice = self.cluster.etcd, self.cluster.minio, self.dice.choice
        faults: dict[str, Fault] = {
            "kill": lambda seconds: self.kill(self.some(1), seconds),
            "kill_leader": lambda seconds: self.kill(self.leader(), seconds),
            "kill_all": lambda seconds: self.kill(self.workers, seconds),
            "restart": lambda _: self.kill(self.some(2), 0),
            "destroy": lambda seconds: self.power_cut(self.some(1), seconds),
            "pause": lambda seconds: self.pause(self.some(1), seconds),
            "pause_leader": lambda seconds: self.pause(self.leader(), seconds),
            "pause_all": lambda seconds: self.pause(self.workers, seconds),
            "isolate": lambda seconds: self.cut(self.some(1), seconds),
            "isolate_leader": lambda seconds: self.cut(self.leader(), seconds),
            "cut_clients": lambda seconds: self.cut(self.some(2), seconds, [CLIENT]),
            "halves": self.halves,
            "one_pair": self.one_pair,
            "one_way": self.one_way,
            "flap": self.flap,
            "garbage": self.send_garbage,
            "lose": lambda seconds: self.kill(self.some(1), seconds),
            "lose_leader": lambda seconds: self.kill(self.leader(), seconds),
            # Workers write a directory store themselves.
            "slow_disk": lambda seconds: self.slow_down([choice(self.store or self.workers)], seconds),
            "slow_disks": lambda seconds: self.slow_down(self.store or self.workers, seconds),
        }
        if self.cluster.clocks:
            faults |= {
                "clock_ahead": lambda seconds: self.jump_clocks(self.some(2), seconds, 1),
                "clock_back": lambda seconds: self.jump_clocks(self.some(2), seconds, -1),
                "leader_clock_ahead": lambda seconds: self.jump_clocks(self.leader(), seconds, 1),
                "leader_clock_back": lambda seconds: self.jump_clocks(self.leader(), seconds, -1),
            }
        if self.store:
            faults |= {
                "kill_etcd": lambda seconds: self.kill([choice(etcd)], seconds),
                "pause_etcd": lambda seconds: self.pause([choice(etcd)], seconds),
                "lose_etcd": lambda seconds: self.pause([choice(etcd)], seconds),
                "kill_minio": lambda seconds: self.kill([choice(minio)], seconds),
                "kill_store": lambda seconds: self.kill(self.store, seconds),
                "cut_store": lambda seconds: self.cut(self.store, seconds, hosts_of(self.workers)),
                "cut_leader_from_store": lambda seconds: self.cut(
                    self.leader(), seconds, hosts_of(self.store)
                ),
            }
        if self.store and self.store[0].host in self.cluster.disks:
            faults |= {
                "power_cut_etcd": lambda seconds: self.power_cut([choice(etcd)], seconds),
                "power_cut_minio": lambda seconds: self.power_cut([choice(minio)], seconds),
                "power_cut_all": lambda seconds: self.power_cut([*self.workers, *self.store], seconds),
            }
            if len(minio) > 1:
                # Always the same one: MinIO can't survive a second loss before it has healed the first.
                faults["destroy_minio"] = lambda seconds: self.power_cut(minio[-1:], seconds, Disk.format)
        return faults

    def await_progress(self, until: float) -> None:
        since = time.time() + 0.5
        while time.time() < min(until, since + RESUME_SECONDS + 2):
            time.sleep(0.1)
            going = [
                job for job, status in list(self.recorder.statuses.items()) if status["state"] not in STOPPED
            ]
            if going and all(self.recorder.advanced_at[job] > since for job in going):
                return

    def run(self, seconds: float, only: Sequence[str]) -> None:
        """Goes through every kind of fault in random order, over and over."""
        until = time.time() + seconds
        faults = self.faults()
        kinds: list[str] = []
        self.await_progress(until)
        while time.time() < until:
            kinds = kinds or self.dice.sample(list(only or faults), len(only or faults))
            kind, start = kinds.pop(), time.time()
            length = min(FIXED_LENGTHS.get(kind) or self.dice.choice(LENGTHS), until - start)
            hosts = faults[kind](length)
            store = not set(hosts).isdisjoint(hosts_of(self.store))
            fault = {"kind": kind, "hosts": hosts, "store": store, "survivable": kind in SURVIVABLE}
            self.cluster.record.note("fault", start=start, seconds=length, **fault)
            for worker in self.workers:
                if worker.process.poll() is not None:
                    worker.start()
            # One fault in three lands on the recovery from the last.
            if self.dice.random() < 1 / 3:
                time.sleep(self.dice.random())
            else:
                self.await_progress(until)
