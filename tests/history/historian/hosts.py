"""Hosts on one bridge, each a network namespace, with links that can be cut."""

import os
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path

CLIENT = "10.0.0.254"
ISOLATE = ["unshare", "--net", "--pid", "--mount-proc", "--fork", "--kill-child"]


def isolate() -> None:
    """Restarts this program in namespaces of its own.

    No packet can leave them, no name can clash, and however it ends the kernel removes all that it started.
    """
    if os.getpid() != 1:
        os.execvp(ISOLATE[0], [*ISOLATE, sys.executable, *sys.argv])
    # Else the kernel sends SIGHUP to every server if the caller's shell exits while one is paused.
    os.setpgid(0, 0)
    # Settings for proxies, or for a real store, must not reach the programs.
    for name in set(os.environ) - {"PATH", "KAHN_LOG"}:
        del os.environ[name]


def run(*line: str, stdin: str | None = None) -> None:
    subprocess.run(line, input=stdin, text=True, check=True)


class Hosts:
    """A host goes by its address. This program, and so every client, is at CLIENT."""

    def __init__(self, logs: Path) -> None:
        self.logs = logs
        logs.mkdir(parents=True)
        self.holders: dict[str, int] = {}
        self.environments: dict[str, dict[str, str]] = {}
        self.filtering: set[str] = set()
        script = f"link add hub type bridge\naddress add {CLIENT}/24 dev hub\nlink set hub up\nlink set lo up"
        run("ip", "-batch", "-", stdin=script)

    def add(self, number: int) -> str:
        host = f"10.0.0.{number}"
        holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE
        )
        assert holder.stdout and holder.stdout.readline()
        self.holders[host] = holder.pid
        link = f"link add v{number} up master hub type veth peer name eth0 netns {holder.pid}"
        run("ip", "-batch", "-", stdin=link)
        script = f"address add {host}/24 dev eth0\nlink set eth0 up\nlink set lo up"
        run(*self.inside(host), "ip", "-batch", "-", stdin=script)
        return host

    def inside(self, host: str) -> list[str]:
        return ["nsenter", "--net", "--target", str(self.holders[host])]

    def start(self, host: str, line: list[str]) -> subprocess.Popen[bytes]:
        settings = [f"{name}={value}" for name, value in self.environments.get(host, {}).items()]
        with (self.logs / f"{Path(line[0]).name}-{host}.log").open("ab") as log:
            line = [*self.inside(host), "env", *settings, *line]
            return subprocess.Popen(line, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def drop(self, senders: Iterable[str], receivers: Iterable[str]) -> None:
        """Packets vanish on arrival, so that their sender gets no error."""
        rule = f"type filter hook input priority 0; ip saddr {{ {', '.join(senders)} }} drop;"
        for host in set(receivers) - {CLIENT}:
            self.filtering.add(host)
            run(*self.inside(host), "nft", f"table ip cuts {{ chain input {{ {rule} }}; }}")

    def cut(self, side: list[str], other: list[str]) -> None:
        self.drop(side, other)
        self.drop(other, side)

    def heal(self) -> None:
        while self.filtering:
            run(*self.inside(self.filtering.pop()), "nft", "flush ruleset")
