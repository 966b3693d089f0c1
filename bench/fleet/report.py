"""Sets a run of `fleet.measure` beside what `fleet.keep` saw on each machine meanwhile."""

from __future__ import annotations

import argparse
import csv
import itertools
import json
import statistics
from collections import Counter, defaultdict
from pathlib import Path

from arrivals import fault_costs
from cluster import Json
from fleet.measure import beam_lags, first_sample, summarize

# A worker is lost once it has been silent for this many seconds.
SILENCE = 3
LOADS = ("cpu", "machine_cpu", "stolen_cpu", "segments", "resent", "bytes_in", "bytes_out")


def usage(file: Path, start: float, end: float) -> Json | None:
    """A program's mean load between two times, in cores, and its peak memory so far."""
    with file.open() as lines:
        rows = [{key: float(value) for key, value in row.items()} for row in csv.DictReader(lines)]
    rows = [row for row in rows if start <= row["time"] <= end]
    if len(rows) < 2:
        return None
    rise = {key: rows[-1][key] - rows[0][key] for key in rows[0]}
    loads = {key: rise[key] / rise["time"] for key in LOADS}
    return (
        loads
        | {key: max(row[key] for row in rows) for key in ("peak_mib", "resident_mib")}
        | {
            "machine": file.parent.name,
            "model": file.with_suffix(".cpu").read_text(),
            "has_led": "this worker leads" in file.with_suffix(".log").read_text(),
        }
    )


def report_role(role: str, programs: list[Json]) -> None:
    def spread(key: str) -> str:
        values = [program[key] for program in programs]
        return f"median {statistics.median(values):.2f}, max {max(values):.2f}, sum {sum(values):.1f}"

    print(f"{len(programs)} x {role}: cores {spread('cpu')}; whole machine {spread('machine_cpu')}")
    resident, peak = (max(program[key] for program in programs) for key in ("resident_mib", "peak_mib"))
    print(f"  stolen {spread('stolen_cpu')}; resident at most {resident:.0f} MiB, ever {peak:.0f}")
    busiest = sorted(programs, key=lambda program: -program["machine_cpu"] - program["stolen_cpu"])
    for program in busiest[:3]:
        print(f"  {program['machine']}, a second:", *(f"{key} {program[key]:.3g}" for key in LOADS))
    if role == "worker":
        print(f"  {dict(Counter(program['model'] for program in programs))}")
    for leader in [program for program in programs if program["has_led"]][:5]:
        print(f"  {leader['machine']} has led: {leader['cpu']:.2f} cores, {leader['peak_mib']:.0f} MiB")


def noticed_faults(run: Json) -> list[tuple[float, str]]:
    """The faults that the log shows, with their dates. Those of one recovery count as one."""
    faults = [
        (event["time"] - event["paused_ms"] / 1e3 - SILENCE * ("silent" in event["cause"]), event["cause"])
        for event in run["events"]
        if event["event"] in ("recovery", "move")
    ]
    led = [sample for sample in run["samples"] if sample["leader"]]
    for before, after in itertools.pairwise(led):
        if before["leader"] != after["leader"] and all(
            abs(at - before["time"]) > 2 * SILENCE for at, _ in faults
        ):
            faults.append((before["time"], "another worker leads"))
    return sorted(faults)


def report_faults(run: Json, faults: list[tuple[float, str]], usual: float | None) -> None:
    if not run["pace"] or not run["arrivals"]:
        return
    start = first_sample(run["status"])
    costs = fault_costs(beam_lags(run), [at - start for at, _ in faults], usual)
    for (at, what), cost in zip(faults, costs, strict=True):
        print(f"{at - start:.0f} s in, {what[:80]}: {cost}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path, help="NAME.json")
    parser.add_argument("machines", type=Path, help="a folder that holds each machine's report folder")
    parser.add_argument(
        "--since", type=float, default=0, help="leave this many first seconds out of the loads"
    )
    parser.add_argument(
        "--faults", type=Path, help="a line `UNIX_TIME NAME` for each; by default, as the log has them"
    )
    parser.add_argument(
        "--usual", type=float, help="the beams' lag with no fault; by default, that before the first"
    )
    options = parser.parse_args()
    run = json.loads(options.run.read_text())
    summarize(run)
    listed = (
        [line.split(maxsplit=1) for line in options.faults.read_text().splitlines()] if options.faults else []
    )
    report_faults(run, sorted((float(at), name) for at, name in listed) or noticed_faults(run), options.usual)
    roles = defaultdict(list)
    for file in sorted(options.machines.glob("*/*.csv")):
        if program := usage(file, run["status"]["origin"] + options.since, run["status"]["stopped_at"]):
            roles[file.stem.partition("-")[0]].append(program)
    for role, programs in roles.items():
        report_role(role, programs)


if __name__ == "__main__":
    main()
