"""Runs one observation on the cluster of $KAHN_STORE, follows its lag, and prints its figures and digest.

Flags that aren't listed here go to `kahn observe`. The report folder gets NAME.json, for `fleet.table` and
`fleet.report`, even if the job hangs or this program is ended.
"""

from __future__ import annotations

import argparse
import contextlib
import itertools
import json
import os
import re
import signal
import statistics
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from arrivals import Arrivals
from cluster import Json, digest, kahn, percentile
from fleet.live import gaps, report_gaps, unplaced_bytes
from fleet.puts import Puts
from observation import BEAM_BLOCK_BYTES, BLOCK_BYTES, BLOCK_SECONDS, report_growths

# Capacities that no deadlock needs more than, by a pattern of the channel's name.
GENEROUS = {"raw_fork_.*->gate_": "90MiB", "->(station_rfi_|rfi_merge)": "1MiB"}
# Events may come after the job's end.
GAP_EVENTS_WITHIN = 40
# The longest wait for a command, and for a cancelled job to stop.
PATIENCE = 30


def arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("name")
    parser.add_argument("--workers", type=int, help="as for `kahn submit`")
    parser.add_argument("--antennas", type=int, default=1200)
    parser.add_argument("--array", type=Path, help="an array file with so many simulated antennas")
    parser.add_argument("--live", action="store_true", help="take the antennas from the map's senders")
    parser.add_argument(
        "--same-as", metavar="NAME", help="give generators that run's gaps, and compare the bytes"
    )
    parser.add_argument("--period", type=float, default=1, help="seconds between two looks at the job")
    parser.add_argument("--no-balancing", action="store_true", help="as for `kahn submit`")
    parser.add_argument("--pace", type=float, help="as for `kahn observe`; the beams' lag is then measured")
    parser.add_argument("--generous", action="store_true", help="state large capacities, with detection off")
    parser.add_argument("--give-up", type=float, default=900, help="cancel the job after this many seconds")
    return parser.parse_known_args()


def make_generous(network: Json) -> None:
    for channel in network["channels"]:
        for pattern, capacity in GENEROUS.items():
            if re.search(pattern, f"{channel['from']}->{channel['to']}"):
                channel["capacity"] = capacity


def first_sample(status: Json) -> float:
    return float(status.get("antennas_start") or status["origin"])


def end_of(run: Json) -> float:
    """When the job stopped, or else when it was left."""
    return float(run["status"]["stopped_at"] or run["left"])


def beam_lags(run: Json) -> list[tuple[float, float]]:
    """For each block of a beam: how far into the run it was saved, and how long after its last sample."""
    saved = [at - first_sample(run["status"]) for at in run["arrivals"]]
    return [(at, at - (block + 1) * BLOCK_SECONDS / run["pace"]) for block, at in enumerate(saved)]


def lag_figures(lags: list[float]) -> str:
    return f"median {percentile(lags, 50):.2f} s, p99 {percentile(lags, 99):.2f}, max {max(lags):.2f}"


def restarts(events: list[Json]) -> str:
    made = [event for event in events if event.get("code") != "copy_dropped"]
    counts = Counter(is_life(event) for event in made if event["event"] in ("recovery", "move"))
    return f"lives {counts[True]}, whole restarts {counts[False]}, copies dropped {len(events) - len(made)}"


def is_life(event: Json) -> bool:
    return bool(event.get("replaced"))


def sample(job: str) -> tuple[Json, Json]:
    """Returns the job's status, and what is worth keeping of it."""
    asked = time.time()
    status = json.loads(kahn("status", job, "--json", timeout=PATIENCE))
    listing = json.loads(kahn("workers", "--json", timeout=PATIENCE))
    usage = listing["jobs"].get(job, {})
    kinds = usage.get("kinds", {})
    live = (status.get("live_sources") or {}).values()
    return status, {
        "time": round(time.time(), 2),
        "took": round(time.time() - asked, 2),
        "state": status["state"],
        "lag": max((kind["lag_nanoseconds"] / 1e9 for kind in kinds.values()), default=None),
        "judged": round(status["sinks"]["verdicts"]["saved_bytes"] * BLOCK_SECONDS, 1),
        "saved": sum(sink["saved_bytes"] for sink in status["sinks"].values()),
        "up": len(listing["workers"]),
        "used": len(status["workers"]),
        "leader": next((worker["address"] for worker in listing["workers"] if worker["is_leader"]), None),
        "journalled": min((it["durable"] for it in live if it["durable"] is not None), default=None),
        "gap_bytes": sum(source["gap_bytes"] for source in live),
        "disks_last": status.get("disks", {}).get("seconds_left"),
        "hops": status.get("hops") and status["hops"] | {"workers": []},
        "holdups": usage.get("holdups"),
    }


def events_of(job: str) -> list[Json]:
    events = map(json.loads, kahn("events", job, "--json", timeout=PATIENCE).splitlines())
    return [{key: value for key, value in event.items() if key not in ("cycle", "waits")} for event in events]


def follow(job: str, options: argparse.Namespace, run: Json) -> None:
    """Adds to the record until the job has stopped, or has not obeyed its cancel."""
    deadline = time.time() + options.give_up
    with (options.report / f"{job}.progress").open("w", buffering=1) as progress:
        while time.time() < deadline + PATIENCE:
            try:
                if time.time() > deadline:
                    kahn("cancel", job, timeout=PATIENCE)
                run["status"], kept = sample(job)
                run["samples"].append(kept)
                print(*(value for value in kept.values() if not isinstance(value, dict)), file=progress)
                if run["status"]["stopped_at"] is not None:
                    return
            except subprocess.SubprocessError:
                # Nobody answers for the workers between two leaders.
                run["failed_looks"] += 1
            time.sleep(options.period)


def add_events(job: str, options: argparse.Namespace, run: Json) -> None:
    run["events"], deadline = events_of(job), time.time() + GAP_EVENTS_WITHIN
    while options.live and unplaced_bytes(run["status"], run["events"]) and time.time() < deadline:
        time.sleep(1)
        run["events"] = events_of(job)


def summarize(run: Json) -> None:
    status, samples, events = run["status"], run["samples"], run["events"]
    print(
        f"{status['state']} ({status['cause']}), digest {digest(status)}, {samples[-1]['saved'] / 1e9:.2f} GB saved"
    )
    if status["origin"] is None:
        return
    seconds = end_of(run) - first_sample(status)
    speed = run["inputs"] * samples[-1]["judged"] / BLOCK_SECONDS * BLOCK_BYTES / 1e6 / seconds
    print(
        f"started {status['origin'] - run['submitted']:.1f} s after submission; {samples[-1]['judged']} s of sky in "
        f"{seconds:.1f} s: {speed:.0f} MB/s, {speed / samples[-1]['used']:.1f} a worker"
    )
    times = [first_sample(status), *run["arrivals"]]
    tenths = [len(run["arrivals"]) * tenth // 10 for tenth in range(11)]
    speeds = [(b - a) * BLOCK_SECONDS / max(times[b] - times[a], 1e-3) for a, b in itertools.pairwise(tenths)]
    print(f"{samples[-1]['judged'] / seconds:.2f} times real time; by tenths:", *(f"{x:.2f}" for x in speeds))
    if run["pace"] and len(run["arrivals"]) >= 10:
        lags = [lag for _, lag in beam_lags(run)]
        medians = (f"{statistics.median(lags[a:b]):.2f}" for a, b in itertools.pairwise(tenths))
        print(f"sample to saved beam: {lag_figures(lags)}; by tenths:", *medians)
    report_growths([event for event in events if event["event"] == "grow"])
    print(f"events: {dict(Counter(event['event'] for event in events))}; {restarts(events)}")
    if status.get("live_sources"):
        report_gaps(status, events)
    for event in [event for event in events if event["event"] in ("recovery", "move")][:30]:
        print(
            f"{event['event']} at {event['time']:.2f}, {event['time'] - first_sample(status):.0f} s in: "
            f"{'a life' if is_life(event) else 'a whole restart'}, paused {event['paused_ms']:.0f} ms, lost {len(event.get('lost', []))}; {event['cause'][:120]}"
        )


def main() -> None:
    options, flags = arguments()
    job, network = options.name, options.report / f"{options.name}.network.json"
    inputs = ["--array", options.array] if options.array else ["--antennas", options.antennas]
    timing = ["--live"] * options.live + (["--pace", options.pace] if options.pace else [])
    described = json.loads(kahn("observe", "--print", "--name", job, *inputs, *timing, *flags))
    other = options.same_as and json.loads((options.report / f"{options.same_as}.json").read_text())
    if other:
        with contextlib.suppress(subprocess.CalledProcessError):
            other["events"] += events_of(options.same_as)
        for source, ranges in gaps(other["events"]).items():
            described["processes"][source]["gaps"] = ranges
    if options.generous:
        make_generous(described)
    network.write_text(json.dumps(described))
    pace = 1 if options.live else options.pace
    run: Json = {
        "inputs": sum(name.startswith("antenna_") for name in described["processes"]),
        "flags": flags,
        "pace": pace,
        "submitted": time.time(),
        "samples": [],
        "failed_looks": 0,
        "events": [],
    }
    workers = ["--workers", options.workers] if options.workers else []
    switches = ["--no-balancing"] * options.no_balancing + ["--no-detection"] * options.generous
    kahn("submit", network, *workers, *switches)
    beam = Arrivals(os.environ["KAHN_STORE"], job, "beam_0", BEAM_BLOCK_BYTES)
    puts = Puts()
    network.unlink()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("ended by a signal"))
    try:
        follow(job, options, run)
        puts.stop()
        beam.thread.join(PATIENCE)
        with contextlib.suppress(subprocess.SubprocessError):
            add_events(job, options, run)
    finally:
        beam.stop()
        run |= {"left": time.time(), "arrivals": beam.times, "puts": puts.seconds}
        (options.report / f"{job}.json").write_text(json.dumps(run))
    summarize(run)
    if other and digest(other["status"]) != digest(run["status"]):
        raise SystemExit(f"the bytes differ from those of {options.same_as}")
    if other:
        print(f"the bytes are those of {options.same_as}")


if __name__ == "__main__":
    main()
