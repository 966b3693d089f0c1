"""Says where the workers' time went in a run of `fleet.measure`, and which of them were last."""

from __future__ import annotations

import argparse
import csv
import json
import statistics
from dataclasses import dataclass
from pathlib import Path

from cluster import percentile

# A machine has finished a phase once it has done this share of all that it did of it.
PHASES = {
    "the first fiftieth of its computing": ("computing", 0.02),
    "half of its computing": ("computing", 0.5),
    "its computing": ("computing", 0.99),
    "its sending": ("bytes_out", 0.99),
}
# One that computed for less than this share of the median machine's time was a spare.
SPARE = 0.1


@dataclass
class Machine:
    name: str
    rows: list[dict[str, float]]

    def rise(self, key: str, until: float = float("inf")) -> float:
        return [row for row in self.rows if row["time"] <= until][-1][key] - self.rows[0][key]

    def finish(self, key: str, share: float) -> float:
        done = self.rows[0][key] + share * self.rise(key)
        return next(row["time"] for row in self.rows if row[key] >= done)

    def uses(self, until: float) -> dict[str, float]:
        """Core-seconds, which add up to all that the machine had."""
        computing, disks = self.rise("computing", until), self.rise("disks", until)
        sockets, busy = self.rise("sockets", until), self.rise("machine_cpu", until)
        worker = self.rise("cpu", until)
        return {
            "computing": computing,
            "kahn's sockets": sockets,
            "kahn's other threads": worker - computing - sockets - disks,
            "outside kahn": busy - worker,
            "disks": disks + self.rise("disk_wait", until),
            "withheld": self.rise("stolen_cpu", until),
            "idle": self.rise("idle_cpu", until),
        }


def machine(file: Path, start: float, end: float) -> Machine:
    with file.open() as lines:
        rows = [{key: float(value) for key, value in row.items()} for row in csv.DictReader(lines)]
    return Machine(file.parent.name, [row for row in rows if start <= row["time"] <= end])


def report_uses(title: str, machines: list[Machine], until: float) -> None:
    uses = [machine.uses(until) for machine in machines]
    sums = {use: sum(it[use] for it in uses) for use in uses[0]}
    print(
        f"{title}:", ", ".join(f"{use} {seconds / sum(sums.values()):.1%}" for use, seconds in sums.items())
    )
    means = {
        key: statistics.mean(it.rise(key) for it in machines) for key in ("computing", "resent", "bytes_out")
    }
    print("  each, in all:", ", ".join(f"{key} {mean:.3g}" for key, mean in means.items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path, help="NAME.json")
    parser.add_argument("machines", type=Path, help="a folder that holds each machine's report folder")
    options = parser.parse_args()
    status = json.loads(options.run.read_text())["status"]
    start, end = status["origin"], status["stopped_at"]
    machines = [machine(file, start, end) for file in sorted(options.machines.glob("*/worker.csv"))]
    usual = statistics.median(it.rise("computing") for it in machines if it.rows)
    machines = [it for it in machines if it.rows and it.rise("computing") > SPARE * usual]
    print(f"{len(machines)} machines worked, for {end - start:.1f} s")
    for phase, mark in PHASES.items():
        times = [it.finish(*mark) - start for it in machines]
        print(
            f"{phase}: half {percentile(times, 50):.1f} s, 90% {percentile(times, 90):.1f}, last {max(times):.1f}"
        )
    mark = PHASES["its computing"]
    machines.sort(key=lambda it: it.finish(*mark))
    most = len(machines) * 9 // 10
    until = machines[most].finish(*mark)
    report_uses("all, up to the 90%", machines, until)
    report_uses("the last tenth, up to then", machines[most:], until)
    print("the last:", *(it.name for it in machines[-5:]))


if __name__ == "__main__":
    main()
