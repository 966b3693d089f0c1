"""Plays this machine's parts in live input: antennas that send, captures that journal, or neither.

Every machine gets the same lists. Group N of the antennas is sent by sender N to captures 2N and 2N + 1, and a
machine may be in the lists many times. The antennas' noise depends on their numbers alone, so two runs without
gaps save the same bytes.
"""

from __future__ import annotations

import argparse
import math
import socket
import subprocess
import sys
import time
from pathlib import Path

from cluster import KAHN

FIRST_PORT = 7500


def array_file(antennas: int) -> str:
    """A spiral of live antennas, with 32 beams."""
    angles = ((3 * math.sqrt(n + 1), 2.39996 * n) for n in range(antennas))
    positions = (
        f"[{radius * math.cos(turn):.2f}, {radius * math.sin(turn):.2f}, 0]" for radius, turn in angles
    )
    rows = ", ".join(f'{{ position = {position}, input = {{ kind = "live" }} }}' for position in positions)
    beams = ", ".join(f"{{ ra = {60 + n}, dec = -30 }}" for n in range(min(32, math.ceil(antennas / 8))))
    site = "latitude = -26.7\nlongitude = 116.67\nstart = 2027-01-05T14:00:00Z\n"
    return f"{site}sources = [{{ ra = 50.67, dec = -37.21, flux = 0.05 }}]\nbeams = [{beams}]\nantennas = [{rows}]\n"


def addresses(hosts: str) -> list[str]:
    return [socket.gethostbyname(host) for host in hosts.split(",")]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("job")
    parser.add_argument("--host", type=socket.gethostbyname, required=True, help="this machine")
    parser.add_argument("--senders", type=addresses, required=True, help="hosts, with commas between")
    parser.add_argument("--captures", type=addresses, required=True, help="twice as many")
    parser.add_argument("--group", type=int, default=12, help="antennas in each group")
    parser.add_argument("--start", type=int, required=True, help="a Unix second, some way ahead")
    parser.add_argument("--seconds", type=int, required=True)
    options = parser.parse_args()
    if len(options.captures) != 2 * len(options.senders):
        parser.error("each sender needs two captures")

    def start(name: str, command: str) -> subprocess.Popen[bytes]:
        keep = [sys.executable, "-m", "fleet.keep", str(options.report), name, "--restart-after", "3600"]
        return subprocess.Popen([*keep, "--", KAHN, *command.split()])

    programs, sends = [], {}
    for group, sender in enumerate(options.senders):
        pair = [f"{host}:{FIRST_PORT + group}" for host in options.captures[2 * group : 2 * group + 2]]
        stations = f"--stations {group * options.group}-{(group + 1) * options.group - 1} --seconds {options.seconds}"
        for own, peer in (pair, pair[::-1]):
            if own.startswith(f"{options.host}:"):
                ends = f"--listen {own} --peer {peer} --senders {sender}"
                command = f"capture {options.job} {ends} --start {options.start} {stations}"
                programs.append(start(f"capture-{options.job}-{group}", command))
        if sender == options.host:
            sends[f"sender-{options.job}-{group}"] = f"antenna-sim --to {','.join(pair)} {stations}"
    # A sender begins at the next whole second.
    time.sleep(max(0, options.start - 0.85 - time.time()))
    programs += [start(name, command) for name, command in sends.items()]
    for program in programs:
        program.wait()


if __name__ == "__main__":
    main()
