"""Reads what `fleet.keep` has sampled, by machine."""

from __future__ import annotations

import bisect
import csv
import math
from dataclasses import dataclass
from pathlib import Path

Row = dict[str, float]
# These count one program. The other counters are its machine's.
OWN = ("cpu", "computing", "sockets", "disks", "lanes_ready")


def rows_between(file: Path, start: float, end: float) -> list[Row]:
    with file.open() as lines:
        # The last line may be half written.
        rows = list(csv.DictReader(line for line in lines if line.endswith("\n")))
    return [
        {key: float(value) for key, value in row.items()}
        for row in rows
        if start <= float(row["time"]) <= end
    ]


def row_at(rows: list[Row], time: float) -> Row:
    return rows[max(0, bisect.bisect(rows, time, key=lambda row: row["time"]) - 1)]


@dataclass
class Machine:
    folder: Path
    programs: list[list[Row]]
    """The samples of each of its programs of one role."""

    def rise(self, key: str, since: float = 0, until: float = math.inf) -> float:
        counted = self.programs if key in OWN else self.programs[:1]
        return sum(row_at(rows, until)[key] - row_at(rows, since)[key] for rows in counted)

    def finish(self, key: str, share: float) -> float:
        """When it had done this share of all that it did."""
        times = [row["time"] for row in self.programs[0]]
        done = share * self.rise(key)
        return next((time for time in times if self.rise(key, until=time) >= done), times[-1])

    def speed(self, since: float = 0, until: float = math.inf) -> float:
        """The share that its host gave it, of the CPU time that it asked for."""
        got, withheld = (self.rise(key, since, until) for key in ("machine_cpu", "stolen_cpu"))
        return got / (got + withheld) if got + withheld else 1

    def uses(self, until: float = math.inf) -> dict[str, float]:
        """Core-seconds, which add up to all that the machine had."""
        computing, disks, sockets, busy, own, disk_wait, withheld, idle = (
            self.rise(key, until=until)
            for key in (
                "computing",
                "disks",
                "sockets",
                "machine_cpu",
                "cpu",
                "disk_wait",
                "stolen_cpu",
                "idle_cpu",
            )
        )
        return {
            "computing": computing,
            "kahn's sockets": sockets,
            "kahn's other threads": own - computing - sockets - disks,
            "outside kahn": busy - own,
            "disks": disks + disk_wait,
            "withheld by the hosts": withheld,
            "idle": idle,
        }


def machines(folder: Path, role: str, start: float, end: float) -> list[Machine]:
    """Those that ran a program of this role between two times. `folder` holds each one's report folder."""
    found = []
    for report in sorted(folder.iterdir()):
        programs = (rows_between(file, start, end) for file in report.glob(f"{role}*.csv"))
        if sampled := [rows for rows in programs if len(rows) > 1]:
            found.append(Machine(report, sampled))
    return found
