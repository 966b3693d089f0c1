"""Runs one observation on the cluster of $KAHN_STORE, follows its lag, and prints its figures and digest.

Flags that aren't listed here go to `kahn observe`. The report folder gets NAME.json, for `fleet.report`.
"""

from __future__ import annotations

import argparse
import json
import statistics
import subprocess
import time
from collections import Counter
from pathlib import Path

from cluster import Json, digest, kahn, percentile
from fleet.live import array_file
from observation import BLOCK_BYTES, BLOCK_SECONDS, report_growths


def arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("name")
    parser.add_argument("--workers", type=int, help="as for `kahn submit`")
    parser.add_argument("--antennas", type=int, default=1200)
    parser.add_argument("--live", action="store_true", help="take the antennas from `fleet.live`")
    parser.add_argument("--no-balancing", action="store_true", help="as for `kahn submit`")
    parser.add_argument("--give-up", type=float, default=900, help="cancel the job after this many seconds")
    return parser.parse_known_args()


def sample(job: str) -> tuple[Json, Json]:
    """Returns the job's status, and what is worth keeping of it."""
    status, listing = json.loads(kahn("status", job, "--json")), json.loads(kahn("workers", "--json"))
    kinds = listing["jobs"].get(job, {}).get("kinds", {})
    live = (status.get("live_sources") or {}).values()
    return status, {
        "time": round(time.time(), 2),
        "state": status["state"],
        "lag": max((kind["lag_nanoseconds"] / 1e9 for kind in kinds.values()), default=None),
        "judged": round(status["sinks"]["verdicts"]["saved_bytes"] * BLOCK_SECONDS, 1),
        "saved": sum(sink["saved_bytes"] for sink in status["sinks"].values()),
        "up": len(listing["workers"]),
        "used": len(status["workers"]),
        "leader": next((worker["address"] for worker in listing["workers"] if worker["is_leader"]), None),
        "journalled": min((source["durable"] for source in live), default=None),
        "gap_bytes": sum(source["gap_bytes"] for source in live),
    }


def follow(job: str, options: argparse.Namespace) -> tuple[Json, list[Json]]:
    samples, deadline = [], time.time() + options.give_up
    with (options.report / f"{job}.progress").open("w", buffering=1) as progress:
        while True:
            try:
                status, kept = sample(job)
                samples.append(kept)
                print(*kept.values(), file=progress)
                if status["stopped_at"] is not None:
                    return status, samples
                if time.time() > deadline:
                    kahn("cancel", job)
            except subprocess.CalledProcessError:
                # Nobody answers for the workers between two leaders.
                if time.time() > deadline + 60:
                    raise
            time.sleep(1)


def summarize(run: Json) -> None:
    status, samples, events = run["status"], run["samples"], run["events"]
    print(
        f"{status['state']} ({status['cause']}), digest {run['digest']}, {samples[-1]['saved'] / 1e9:.2f} GB saved"
    )
    if status["origin"] is None:
        return
    seconds = status["stopped_at"] - status["origin"]
    speed = run["antennas"] * samples[-1]["judged"] / BLOCK_SECONDS * BLOCK_BYTES / 1e6 / seconds
    print(
        f"started {status['origin'] - run['submitted']:.1f} s after submission; {samples[-1]['judged']} s of sky in "
        f"{seconds:.1f} s: {speed:.0f} MB/s, {speed / samples[-1]['used']:.1f} a worker"
    )
    lags = [sample["lag"] for sample in samples if sample["lag"] is not None]
    tenths = (lags[len(lags) * tenth // 10 : len(lags) * (tenth + 1) // 10] for tenth in range(10))
    medians = " ".join(f"{statistics.median(tenth):.2f}" for tenth in tenths if tenth)
    print(
        f"lag, median of each tenth: {medians}; p99 {percentile(lags, 99):.2f}, max {max(lags, default=0):.2f} s"
    )
    report_growths([event for event in events if event["event"] == "grow"])
    print(
        f"events: {dict(Counter(event['event'] for event in events))}; gap bytes: {samples[-1]['gap_bytes']}"
    )
    for event in [event for event in events if event["event"] in ("recovery", "move")][:30]:
        print(
            f"{event['event']} at {event['time']:.2f}, {event['time'] - status['origin']:.0f} s in: "
            f"paused {event['paused_ms']:.0f} ms, lost {len(event.get('lost', []))}; {event['cause'][:120]}"
        )


def main() -> None:
    options, flags = arguments()
    job, network = options.name, options.report / f"{options.name}.network.json"
    array = options.report / f"{job}.toml"
    array.write_text(array_file(options.antennas))
    inputs = ["--array", array] if options.live else ["--antennas", options.antennas]
    network.write_text(kahn("observe", "--print", "--name", job, *inputs, *flags))
    run: Json = {"antennas": options.antennas, "flags": flags, "submitted": time.time()}
    workers = ["--workers", options.workers] if options.workers else []
    kahn("submit", network, *workers, *["--no-balancing"] * options.no_balancing)
    network.unlink()
    array.unlink()
    status, samples = follow(job, options)
    events = [json.loads(line) for line in kahn("events", job, "--json").splitlines()]
    brief = [
        {key: value for key, value in event.items() if key not in ("cycle", "waits")} for event in events
    ]
    run |= {"status": status, "samples": samples, "events": brief, "digest": digest(status)}
    (options.report / f"{job}.json").write_text(json.dumps(run))
    summarize(run)


if __name__ == "__main__":
    main()
