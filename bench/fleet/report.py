"""Sets a run of `fleet.measure` beside what `fleet.keep` saw on each machine meanwhile."""

from __future__ import annotations

import argparse
import csv
import itertools
import json
import statistics
from collections import Counter, defaultdict
from pathlib import Path

from cluster import Json
from fleet.measure import beam_lags, summarize

# The beams have caught up once their lag is within this many seconds of its median.
CAUGHT_UP = 1.5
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


def report_lagging(run: Json) -> None:
    """Lists the spells in which the saved beams were further behind than usual."""
    if not run["pace"] or not run["arrivals"]:
        return
    lags = beam_lags(run)
    usual = statistics.median(lag for _, lag in lags)
    for is_behind, blocks in itertools.groupby(lags, lambda block: block[1] >= usual + CAUGHT_UP):
        spell = list(blocks)
        if is_behind:
            (first, lag), worst = spell[0], max(lag for _, lag in spell)
            print(
                f"behind from {first - lag:.0f} to {spell[-1][0]:.0f} s, by up to {worst - usual:.1f} s more"
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path, help="NAME.json")
    parser.add_argument("machines", type=Path, help="a folder that holds each machine's report folder")
    parser.add_argument(
        "--since", type=float, default=0, help="leave this many first seconds out of the loads"
    )
    options = parser.parse_args()
    run = json.loads(options.run.read_text())
    summarize(run)
    report_lagging(run)
    roles = defaultdict(list)
    for file in sorted(options.machines.glob("*/*.csv")):
        if program := usage(file, run["status"]["origin"] + options.since, run["status"]["stopped_at"]):
            roles[file.stem.partition("-")[0]].append(program)
    for role, programs in roles.items():
        report_role(role, programs)


if __name__ == "__main__":
    main()
