"""A record, with the right answers and the questions that several promises ask of it."""

import itertools
import math
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from http import HTTPStatus
from pathlib import Path
from typing import NamedTuple

from . import model, record, workload
from .limits import RESUME_SECONDS, STALL_SECONDS
from .record import Entry
from .recorder import STOPPED

# A job may be given an object just before the probe of it gives up.
PROBE_LAG_SECONDS = 1
# A server that was not asked for this long may have taken a write.
UNPROBED_SECONDS = 2


class Sighting(NamedTuple):
    """A client saw a sink's bytes from `offset` to `end`. If `whole`, it was told that there were no more."""

    time: float
    start: float
    command: str
    offset: int
    end: int
    crc32: int
    whole: bool


Span = tuple[float, float]


def overlap(first: Span, second: Span) -> float:
    return min(first[1], second[1]) - max(first[0], second[0])


def span_of(entry: Entry) -> Span:
    return entry["start"], entry["time"]


def uncovered(span: Span, covers: list[Span]) -> Iterator[Span]:
    """The parts of a span that lie in none of the others."""
    since = span[0]
    for start, end in sorted(covers):
        if since < min(start, span[1]):
            yield since, min(start, span[1])
        since = max(since, end)
    if since < span[1]:
        yield since, span[1]


def takes_store_down(fault: Entry) -> bool:
    """The loss of one etcd member of three does not."""
    return bool(fault["store"] and not fault["survivable"])


class History:
    def __init__(self, folder: Path) -> None:
        self.entries = record.load(folder)
        (run,) = self.entries["run"]
        self.origin, self.workers = run["time"], run["workers"]
        self.end = max(entry["time"] for entry in self.entries["exit"] + self.entries["status"])
        self.jobs = workload.jobs(
            run["seed"], run["seconds"], run["rate"], run["workers"], run.get("python", False)
        )
        self.faults = sorted(self.entries["fault"], key=span_of)
        self.events = {entry["job"]: entry["events"] for entry in self.entries["events"]}
        with ProcessPoolExecutor(4) as pool:
            right = pool.map(
                model.outputs, [job.network for job in self.jobs], [job.fed for job in self.jobs]
            )
        self.right = {
            (job.name, sink): saved
            for job, sinks in zip(self.jobs, right, strict=True)
            for sink, saved in sinks.items()
        }
        self.sightings: dict[tuple[str, str], list[Sighting]] = {sink: [] for sink in self.right}
        for entry in self.entries["status"]:
            for sink, seen in entry["status"]["sinks"].items():
                sighting = Sighting(
                    entry["time"], entry["start"], "status", 0, seen["saved_bytes"], seen["crc32"], True
                )
                self.sightings[entry["job"], sink].append(sighting)
        for entry in self.entries["read"]:
            end = entry["offset"] + entry["length"]
            sighting = Sighting(
                entry["time"],
                entry["start"],
                entry["command"],
                entry["offset"],
                end,
                entry["crc32"],
                entry["whole"],
            )
            self.sightings[entry["job"], entry["sink"]].append(sighting)
        for sightings in self.sightings.values():
            sightings.sort()

    def of(self, type: str, job: str) -> list[Entry]:
        return [entry for entry in self.entries[type] if entry["job"] == job]

    def last_read(self, job: str, sink: str) -> list[Entry]:
        """The `cat` of the whole sink that follows the run, unless it failed."""
        after = self.of("events", job)[0]["time"]
        return [entry for entry in self.of("read", job) if entry["sink"] == sink and entry["start"] >= after]

    def workers_of(self, job: workload.Job, time: float) -> list[str]:
        """Where the job ran then, by the last status before; or by the next, if it had moved in between."""
        statuses = self.of("status", job.name)
        for last in [entry for entry in statuses if entry["time"] < time][-1:]:
            moves = [event["time"] for event in self.events[job.name] if event["event"] == "move"]
            moved = max((moved for moved in moves if last["start"] < moved < time), default=math.inf)
            seen = next((entry for entry in statuses if entry["start"] > moved), last)
            return list(seen["status"]["workers"])
        return []

    def leader_at(self, time: float) -> list[str]:
        members = [entry["workers"] for entry in self.entries["members"] if entry["time"] < time]
        return [member["address"] for last in members[-1:] for member in last if member["is_leader"]]

    def recoveries(self, job: workload.Job, span: Span) -> list[Entry]:
        events = self.events[job.name]
        return [each for each in events if each["event"] == "recovery" and span[0] < each["time"] < span[1]]

    def until_next(self, index: int) -> Span:
        """From a fault's start to that of the next."""
        following = self.faults[index + 1 :]
        return self.faults[index]["start"], following[0]["start"] if following else self.end

    def healed_before(self, index: int) -> float:
        return float(max((fault["time"] for fault in self.faults[:index]), default=self.origin))

    def faults_behind(self, span: Span) -> list[Entry]:
        """Those that are in force in the span, or from which a job may still be recovering."""
        lately = span[0] - RESUME_SECONDS, span[1]
        return [fault for fault in self.faults if overlap(span_of(fault), lately) > 0]

    def dates_are_right(self, span: Span) -> bool:
        """Events bear the leader's date, so they can be placed only while no clock is off."""
        return not any("clock" in each["kind"] and overlap(span_of(each), span) > 0 for each in self.faults)

    def at(self, time: float) -> str:
        return f"{time - self.origin:.1f} s"

    def gaps(self, job: workload.Job, sink: str) -> Iterator[Span]:
        """The spans in which a sink got no further, from the job's first status until it stopped.

        A sink behind a true deadlock is done once it has all its bytes and is shown as stuck.
        """
        sightings = self.sightings[job.name, sink]
        times, most = [sighting.time for sighting in sightings[:1]], 0
        for sighting in sightings:
            if sighting.end > most:
                times.append(sighting.time)
                most = sighting.end
        stops = [
            entry["time"]
            for entry in self.of("status", job.name)
            if entry["status"]["state"] in STOPPED or entry["status"]["sinks"][sink]["stuck"]
        ]
        # Polling ends with the last `wait`, and the next status comes only once the probes have ended too.
        waits = [entry for entry in self.of("exit", job.name) if entry["command"] == "wait"]
        stops += [entry["time"] for entry in waits if entry["code"] in (0, 3)]
        has_all = most == len(self.right[job.name, sink])
        end = min(stops) if stops and has_all else self.end
        if times and end > times[-1]:
            times.append(end)
        return itertools.pairwise(times)

    def sinks(self) -> list[tuple[workload.Job, str]]:
        return [(job, sink) for job in self.jobs for sink in job.sinks]

    def calms(self, job: workload.Job) -> Iterator[tuple[Span, str]]:
        """The spans with no fault in force, each with the kind of the fault before it.

        For a job whose object MinIO withholds, the fault that left the lock is still in force, but only in a
        stall that lasts until the object is served. A job that went on sooner did not need it, unless it logged
        that this very object had held it up: a feeder stops comparing with input that has been freed.
        """
        withheld = [
            {**entry, "kind": "a withheld object", "start": max(entry["start"], start)}
            for entry in self.of("withheld", job.name)
            for sink in job.sinks
            for start, end in self.gaps(job, sink)
            if start + STALL_SECONDS < entry["time"] <= end + PROBE_LAG_SECONDS
        ]
        withheld += [
            {
                "kind": "a withheld object",
                "start": max(entry["start"], event["time"] - event["paused_ms"] / 1000),
                "time": event["time"],
            }
            for entry in self.of("withheld", job.name)
            for event in self.events[job.name]
            if event["event"] == "resume" and entry["start"] < event["time"] < entry["time"]
            if any(f"{url.split('/', 3)[-1]}: " in event["cause"] for url in entry["objects"])
        ]
        return self.calms_between(self.faults + withheld)

    def calms_between(self, faults: list[Entry]) -> Iterator[tuple[Span, str]]:
        since, kind = self.origin, "the start"
        for fault in sorted(faults, key=span_of):
            if fault["start"] > since:
                yield (since, fault["start"]), kind
            if fault["time"] > since:
                since, kind = fault["time"], fault["kind"]
        yield (since, self.end), kind

    def outages(self, job: workload.Job) -> list[Span]:
        """The spans in which the store was down, refused every write, or withheld an object of the job."""
        down = [span_of(fault) for fault in self.faults if takes_store_down(fault)]
        refusing = [(calm[0], self.refused_until(calm)) for calm, _ in self.calms_between(self.faults)]
        spans = down + refusing + [span_of(entry) for entry in self.of("withheld", job.name)]
        return [(start, end) for start, end in spans if start < end]

    def refused_until(self, calm: Span) -> float:
        """The time up to which, from the calm's start, every MinIO server refused each of curl's puts."""
        puts = [put for put in self.entries["put"] if overlap(span_of(put), calm) > 0]
        taken = min((put["start"] for put in puts if put["status"] == HTTPStatus.OK), default=calm[1])
        refusing = {put["endpoint"]: calm[0] for put in self.entries["put"]}
        for put in puts:
            if put["start"] < min(taken, refusing[put["endpoint"]] + UNPROBED_SECONDS):
                refusing[put["endpoint"]] = put["time"]
        return max(calm[0], min(taken, min(refusing.values(), default=calm[0])))
