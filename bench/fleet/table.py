"""Prints where the time went in runs of `fleet.measure`, as one table in Markdown with a column for each."""

from __future__ import annotations

import argparse
import json
import statistics
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path

from cluster import Json, digest, percentile
from fleet.machines import Machine, machines
from fleet.measure import beam_lags, end_of, first_sample, restarts

Cells = Iterator[tuple[str, str]]

# A machine has finished a phase once it has done this share of all that it did of it.
PHASES = {
    "begun: half, 90%, last machine": ("computing", 0.02),
    "half computed": ("computing", 0.5),
    "computed": ("computing", 0.99),
    "sent, by then to the store": ("bytes_out", 0.99),
}
# One that computed for less than this share of the median machine's time had only spares.
SPARE = 0.1


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("machines", type=Path, help="a folder that holds each machine's report folder")
    parser.add_argument("runs", type=Path, nargs="+", help="NAME.json")
    return parser.parse_args()


def typical_and_slowest(seconds: Sequence[float]) -> str:
    return f"{percentile(seconds, 50):.2f}; {percentile(seconds, 99):.2f} s, of {len(seconds)}"


def store_rate(servers: list[Machine], start: float, end: float) -> float:
    """The bytes a second that the servers took from clients, in their best three seconds."""
    return max((taken(servers, at, at + 3) / 3 for at in range(int(start), int(end))), default=0)


def taken(servers: list[Machine], since: float, until: float) -> float:
    """What servers send goes nearly all to each other, so the rest of what they get is from clients."""
    return sum(it.rise("bytes_in", since, until) - it.rise("bytes_out", since, until) for it in servers)


def workers_limit(run: Json, workers: list[Machine]) -> float | None:
    """The stages' time on the cores that the hosts gave, and then the corner turn at `fleet.network`'s rate."""
    kinds = (run["status"].get("usage") or {}).get("kinds")
    rates = [float(file.read_text()) for it in workers if (file := it.folder / "network").exists()]
    if not kinds or not rates:
        return None
    # Stages are timed by the clock, and lanes do more than run them, so both are too much.
    stages = min(
        sum(kind["nanoseconds"] for kind in kinds.values()) / 1e9, sum(it.rise("computing") for it in workers)
    )
    cores = sum(sum(it.uses().values()) / it.rise("time") * it.speed() for it in workers)
    return float(stages / cores + kinds["packer"]["written_bytes"] / sum(rates))


def outcome(run: Json) -> Cells:
    status, last = run["status"], run["samples"][-1]
    yield "workers; seconds of sky; pace", f"{last['used']}; {last['judged']}; {run['pace'] or 'none'}"
    unfinished = "" if status["state"] == "finished" else f", {status['state']}"
    yield "it took", f"**{end_of(run) - first_sample(status):.1f} s**{unfinished}"
    yield "digest", digest(status)
    yield "recoveries and moves", restarts(run["events"])
    if run["arrivals"]:
        yield "the first beam", f"{run['arrivals'][0] - first_sample(status):.1f} s"
    if run["pace"] and len(run["arrivals"]) >= 10:
        lags = [lag for _, lag in beam_lags(run)]
        yield "lag of beams: median; slowest 1%", typical_and_slowest(lags)
        fifths = (lags[len(lags) * n // 5 : len(lags) * (n + 1) // 5] for n in range(5))
        yield "its median in each fifth", ", ".join(f"{statistics.median(it):.1f}" for it in fifths)


def limits(run: Json, workers: list[Machine], servers: list[Machine]) -> Cells:
    start, end, saved = first_sample(run["status"]), end_of(run), run["samples"][-1]["saved"]
    if limit := workers_limit(run, workers):
        yield "the workers' limit", f"{limit:.1f} s"
    if rate := store_rate(servers, start, end):
        yield "the store's limit, at its best three seconds' rate", f"{saved / rate:.1f} s"
        yield "GB saved; sent to the store", f"{saved / 1e9:.1f}; {taken(servers, start, end) / 1e9:.1f}"
        yield "the store's cores", f"{sum(it.rise('cpu') / it.rise('time') for it in servers):.1f}"


def phases(start: float, workers: list[Machine]) -> Cells:
    for phase, mark in PHASES.items():
        times = [it.finish(*mark) - start for it in workers]
        yield phase, ", ".join(f"{percentile(times, percent):.1f}" for percent in (50, 90, 100)) + " s"
    ends = sorted((it.finish(*PHASES["computed"]), index) for index, it in enumerate(workers))
    most = len(ends) * 9 // 10
    uses: Counter[str] = Counter()
    for machine in workers:
        uses.update(machine.uses(ends[most][0]))
    for use, seconds in uses.items():
        yield f"up to the 90%: {use}", f"{seconds / uses.total():.1%}"
    groups = [workers[index] for _, index in ends[most:]], workers
    speeds = (statistics.mean(it.speed() for it in group) for group in groups)
    work = (statistics.mean(it.rise("computing") for it in group) for group in groups)
    yield "the last tenth; all: share of their CPU given", "; ".join(f"{it:.0%}" for it in speeds)
    yield "the last tenth; all: seconds computed", "; ".join(f"{it:.1f}" for it in work)
    yield (
        "a worker's peak memory",
        f"{max(rows[-1]['peak_mib'] for it in workers for rows in it.programs):.0f} MiB",
    )


def holdups(run: Json) -> Cells:
    """By the job's own account, which does not go by what the hosts withhold."""
    looks = [sample["holdups"] for sample in run["samples"] if sample["holdups"]]
    causes: Counter[str] = Counter()
    slowest = everyone = 0.0
    for look in looks:
        causes.update(look["causes"])
        seats = sorted(look["workers"], key=lambda seat: -(seat["cores"] or {}).get("withheld", 0))
        slowest += sum(seat["share"] for seat in seats[: len(seats) // 10])
        everyone += sum(seat["share"] for seat in seats)
    shares = ((cause, share / len(looks)) for cause, share in causes.most_common())
    yield (
        "the sinks waited for",
        ", ".join(f"{cause} {share:.0%}" for cause, share in shares if share >= 0.005),
    )
    if everyone:
        yield "of waits for workers, for the tenth that was slowest just then", f"{slowest / everyone:.0%}"


def requests(run: Json) -> Cells:
    yield "a plain put of 256 kB: median; slowest 1%", typical_and_slowest(run["puts"])
    looks = typical_and_slowest([sample["took"] for sample in run["samples"]])
    yield "`status` with `workers`", f"{looks}; {run['failed_looks']} failed"


def column(file: Path, folder: Path) -> dict[str, str]:
    run = json.loads(file.read_text())
    if not run["samples"] or run["status"]["origin"] is None:
        return {"it took": "never seen to start"}
    start, end = first_sample(run["status"]), end_of(run)
    workers, servers = (machines(folder, role, start, end) for role in ("worker", "s3"))
    usual = statistics.median(it.rise("computing") for it in workers)
    workers = [it for it in workers if it.rise("computing") > SPARE * usual]
    return dict(
        [
            *outcome(run),
            *limits(run, workers, servers),
            *phases(start, workers),
            *holdups(run),
            *requests(run),
        ]
    )


def main() -> None:
    options = arguments()
    columns = [column(file, options.machines) for file in options.runs]
    rows = dict.fromkeys(row for cells in sorted(columns, key=len, reverse=True) for row in cells)
    table = [["", *(file.stem for file in options.runs)], ["---"] * (1 + len(columns))]
    for cells in table + [[row, *(cells.get(row, "") for cells in columns)] for row in rows]:
        print("|", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
