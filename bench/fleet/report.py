"""Sets a run of `fleet.measure` beside what `fleet.keep` saw on each machine meanwhile."""

from __future__ import annotations

import argparse
import itertools
import json
import math
import statistics
from collections import Counter, defaultdict
from pathlib import Path

from arrivals import fault_costs
from cluster import Json
from fleet.machines import rows_between
from fleet.measure import beam_lags, end_of, first_sample, lag_figures, restarts, summarize

# A worker is lost once it has been silent for this many seconds.
SILENCE = 3
# Faults this many seconds apart count as one, which also explains what the log shows for so long after it.
TOGETHER, EXPLAINS = 2, 10
SPAN = 5
SETTLING = 5
LOADS = ("cpu", "machine_cpu", "stolen_cpu", "segments", "resent", "bytes_in", "bytes_out")


def usage(file: Path, start: float, end: float) -> Json | None:
    """A program's mean load between two times, in cores, and its peak memory so far."""
    rows = rows_between(file, start, end)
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


def all_faults(run: Json, files: list[Path]) -> list[tuple[float, str]]:
    """The faults that these files list, and those of the log that none of them explains."""
    lines = [line.split(maxsplit=1) for file in files for line in file.read_text().splitlines()]
    faults: list[tuple[float, str]] = []
    for at, what in sorted((float(at), what) for at, what in lines):
        if faults and at < faults[-1][0] + TOGETHER:
            faults[-1] = (faults[-1][0], f"{faults[-1][1]} and {what}")
        elif first_sample(run["status"]) <= at <= end_of(run):
            faults.append((at, what))
    for at, cause in noticed_faults(run):
        if not any(-SILENCE <= at - known <= EXPLAINS for known, _ in faults):
            faults.append((at, f"by the log, {cause}"))
    return sorted(faults)


def report_faults(run: Json, faults: list[tuple[float, str]], usual: float | None) -> None:
    if not run["pace"] or not run["arrivals"]:
        return
    start, lags = first_sample(run["status"]), beam_lags(run)
    dates = [at - start for at, _ in faults]
    if calm := [lag for at, lag in lags if at < min(dates, default=0)]:
        print(f"before the first fault: {lag_figures(calm)}")
    ends = [at for at, _ in faults[1:]] + [math.inf] * bool(faults)
    for (at, what), end, cost in zip(faults, ends, fault_costs(lags, dates, usual), strict=True):
        events = [event for event in run["events"] if at <= event["time"] < end]
        print(f"{at - start:.1f} s in, {what[:100]}: {cost}; {restarts(events)}")
        for stall in [event for event in events if event["event"] == "stall"][:2]:
            print(f"  a stall after {stall['time'] - at:.1f} s: {stall['cause'][:200]}")
    spans = itertools.groupby(lags, key=lambda saved: int(saved[0] // SPAN))
    print(
        f"the worst lag in each {SPAN} s:",
        *(f"{SPAN * span}:{max(lag for _, lag in saved):.1f}" for span, saved in spans),
    )


def report_hops(run: Json, until: float) -> None:
    """Medians over the looks at the job from its first samples until a time."""
    start = first_sample(run["status"]) + SETTLING
    looks = [it["hops"] for it in run["samples"] if it["hops"] and start <= it["time"] < until]
    delays = defaultdict(list)
    for stage in (stage for look in looks for stage in look["stages"]):
        for hop in stage.keys() - {"stage"}:
            delays[stage["stage"], hop].append(stage[hop])
    print("lag by hop, before any fault: the mean process, and the slowest" * bool(delays))
    medians = {
        key: [statistics.median(it[f"{figure}_seconds"] for it in seen) for figure in ("mean", "slowest")]
        for key, seen in delays.items()
    }
    for (stage, hop), (mean, slowest) in sorted(
        medians.items(), key=lambda it: (it[0][1] != "written", it[1])
    ):
        if hop == "written" or stage in ("beam_0", "beam_*"):
            print(f"  {stage} {hop}: {mean:.3f} s, {slowest:.3f}")
    awaited = Counter(look["waits_for"]["worker"] for look in looks if look["waits_for"])
    print(
        f"  the others waited for, in so many of {len(looks)} looks: {dict(awaited.most_common(5))}"
        * bool(awaited)
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path, help="NAME.json")
    parser.add_argument("machines", type=Path, help="a folder that holds each machine's report folder")
    parser.add_argument(
        "--since", type=float, default=0, help="leave this many first seconds out of the loads"
    )
    parser.add_argument(
        "--faults", type=Path, help="a line `UNIX_TIME NAME` for each that `fleet.fault` has not dated"
    )
    parser.add_argument(
        "--usual", type=float, help="the beams' lag with no fault; by default, that before the first"
    )
    options = parser.parse_args()
    run = json.loads(options.run.read_text())
    summarize(run)
    listings = [*options.machines.glob("*/faults"), *filter(None, [options.faults])]
    faults = all_faults(run, listings)
    report_faults(run, faults, options.usual)
    report_hops(run, min((at for at, _ in faults), default=math.inf))
    roles = defaultdict(list)
    for file in sorted(options.machines.glob("*/*.csv")):
        if program := usage(file, run["status"]["origin"] + options.since, end_of(run)):
            roles[file.stem.partition("-")[0]].append(program)
    for role, programs in roles.items():
        report_role(role, programs)


if __name__ == "__main__":
    main()
