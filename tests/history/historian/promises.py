"""One function for each promise of docs/promises.md. Each yields a verdict on every piece of evidence."""

import bisect
import itertools
import math
import zlib
from collections.abc import Callable, Iterator

from . import limits
from .evidence import Evidence, Findings, at_most, print_verdict
from .history import History, Span, overlap, span_of, takes_store_down, uncovered
from .model import port_of
from .record import Entry
from .workload import Job

KILLS = {"kill", "kill_leader", "lose", "lose_leader"}
# How the kinds of fault that end workers begin.
DEADLY = ("kill", "lose", "restart", "destroy", "power_cut")
# A worker's exit is seen by polling.
EXIT_LAG_SECONDS = 2
HARMLESS = {"garbage", "slow_disk", "slow_disks"}


def identical_output(history: History) -> Findings:
    for (job, sink), right in history.right.items():
        followed = [entry for entry in history.of("followed", job) if entry["sink"] == sink]
        for reader, entries in ("cat", history.last_read(job, sink)), ("cat --follow", followed):
            got = [(entry["length"], entry["crc32"]) for entry in entries]
            wanted = len(right), zlib.crc32(right)
            yield Evidence(
                got == [wanted], f"{reader} of {job}.{sink} gave length and CRC {got}, not {wanted}"
            )


def saved_output_is_right(history: History) -> Findings:
    for (job, sink), sightings in history.sightings.items():
        right = memoryview(history.right[job, sink])
        prefixes = {0: 0}
        for before, end in itertools.pairwise(sorted({0} | {sighting.end for sighting in sightings})):
            prefixes[end] = zlib.crc32(right[before:end], prefixes[before])
        for seen in sightings:
            crc32 = zlib.crc32(right[seen.offset : seen.end]) if seen.offset else prefixes[seen.end]
            what = f"{seen.command} at {history.at(seen.time)} showed wrong bytes in {job}.{sink}"
            yield Evidence(
                seen.crc32 == crc32 and seen.end <= len(right), f"{what}[{seen.offset}:{seen.end}]"
            )


def saved_output_stays(history: History) -> Findings:
    for (job, sink), sightings in history.sightings.items():
        times = [sighting.time for sighting in sightings]
        most = [0, *itertools.accumulate((sighting.end for sighting in sightings), max)]
        for seen in sightings:
            if seen.whole:
                known = most[bisect.bisect_left(times, seen.start)]
                what = f"{seen.command} at {history.at(seen.time)} showed {seen.end} bytes of {job}.{sink}"
                yield Evidence(seen.end >= known, f"{what}, after {known} had been saved")
        yield Evidence(bool(history.last_read(job, sink)), f"{job}.{sink} could not be read in the end")


def acknowledged_input_stays(history: History) -> Findings:
    for job in history.jobs:
        most = 0
        for ack in history.of("ack", job.name):
            what = (
                f"{job.name} at {history.at(ack['time'])} acknowledged {ack['durable']} of {ack['sent']} sent"
            )
            yield Evidence(most <= ack["durable"] <= ack["sent"], f"{what}, after {most}")
            most = max(most, ack["durable"])
        if job.fed:
            yield Evidence(most == len(job.fed), f"{job.name} acknowledged {most} of {len(job.fed)} in all")


def deadlocks_are_true(history: History) -> Findings:
    for job in history.jobs:
        state, code = ("deadlocked", 3) if job.deadlock else ("finished", 0)
        statuses = history.of("status", job.name)
        stops = [
            entry for entry in statuses if entry["status"]["state"] not in ("waiting", "running", "paused")
        ]
        # A call that overlaps the first to show the stop may show what came before it.
        waits = [entry for entry in history.of("exit", job.name) if entry["command"] == "wait"]
        stopped = min((entry["time"] for entry in stops + waits), default=math.inf)
        later = [entry for entry in statuses if entry["start"] > stopped]
        shown = {(entry["status"]["state"], entry["status"]["cause"]) for entry in stops + later}
        yield Evidence({each for each, _ in shown} == {state}, f"{job.name} stopped as {shown}")
        codes = [entry["code"] for entry in waits]
        yield Evidence(codes == [code], f"wait for {job.name} exited with {codes}")
        reports = [
            event for event in history.events[job.name] if event["event"] in ("deadlock", "out_of_memory")
        ]
        cycles = {frozenset(event["cycle"]) for event in reports}
        yield Evidence(cycles == ({job.deadlock} if job.deadlock else set()), f"{job.name} reported {cycles}")


def is_path(job: Job, processes: list[str]) -> bool:
    links = [{port_of(channel["from"])[0], port_of(channel["to"])[0]} for channel in job.channels]
    return all(set(pair) in links for pair in itertools.pairwise(processes))


def growth_is_needed(history: History) -> Findings:
    for job in history.jobs:
        growths = [event for event in history.events[job.name] if event["event"] == "grow"]
        for event in growths:
            path = event["cycle"] + (event["cycle"][:1] if event["reason"] == "deadlock" else [])
            needed = job.growing is None or event["channel"] in job.growing
            yield Evidence(
                needed and is_path(job, path), f"{job.name} at {history.at(event['time'])}: {event}"
            )
        if job.growing is not None:
            yield Evidence(bool(growths) == bool(job.growing), f"{job.name} reported {len(growths)} growths")


def stalls_are_short(history: History) -> Findings:
    for job, events in history.events.items():
        for event in events:
            if event["event"] == "grow":
                what = f"seconds that {job} stalled at {history.at(event['time'])}"
                yield at_most(event["stalled_ms"] / 1000, limits.STALL_SECONDS, what)


def growth_is_prompt(history: History) -> Findings:
    """The same 5 s from outside, and right after a fault too: how long a running job had been still when it grew."""
    for job in history.jobs:
        events, statuses = history.events[job.name], history.of("status", job.name)
        signs = [event["time"] for event in events if event["event"] != "stall"]
        signs += [entry["time"] for entry in statuses if entry["status"]["state"] != "running"]
        # It may grow before any status shows it, and cannot have stood still before it began.
        signs += [origin for entry in statuses if (origin := entry["status"].get("origin"))]
        signs += [time for gap in history.gaps(job, "out") for time in gap]
        signs += [end for _, end in history.outages(job)]
        # While the store's servers restart or elect, nothing shows that the job runs.
        growths = [
            event["time"]
            for event in events
            if event["event"] == "grow"
            and history.dates_are_right((history.origin, event["time"]))
            and not any(fault["store"] for fault in history.faults_behind((event["time"],) * 2))
        ]
        for calm, _ in history.calms(job):
            # A feeder may need all of its 15 s to be heard again.
            acks = [ack["time"] for ack in history.of("ack", job.name) if ack["time"] > calm[0]]
            for time in growths:
                before = [sign for sign in signs + acks[:1] if sign < time]
                if before and calm[0] < time < calm[1]:
                    what = f"seconds that {job.name} stood still before it grew at {history.at(time)}"
                    yield at_most(time - max(calm[0], *before), limits.STALL_SECONDS, what)


def memory_is_bounded(history: History) -> Findings:
    for entry in history.entries["memory"]:
        what = f"a worker's peak MiB at {history.at(entry['time'])}"
        yield at_most(entry["peak"] / 2**20, entry["limit"] / 2**20, what)


def pauses_end(history: History) -> Findings:
    """A true deadlock's report is timed here too, since it ends the last gap of the sink behind it."""
    for job, sink in history.sinks():
        calms = list(history.calms(job))
        for gap in history.gaps(job, sink):
            for calm, kind in calms:
                if (still := overlap(gap, calm)) > 0:
                    settled = gap[0] > calm[0] + limits.RESUME_SECONDS
                    what = (
                        f"seconds that {job.name}.{sink} stood still from {history.at(max(gap[0], calm[0]))}"
                    )
                    limit: float = limits.STALL_SECONDS if settled else limits.RESUME_SECONDS
                    if still > limit:
                        # Once MinIO takes a write again, the job has only the 5 s of a stall.
                        refused = overlap(gap, (calm[0], history.refused_until(calm)))
                        limit = max(limit, refused + limits.STALL_SECONDS)
                    yield at_most(still, limit, f"{what}, with no fault since {kind}")


def store_serves_again(history: History) -> Findings:
    """This one is MinIO's to keep. It bounds what `pauses_end` excuses, to a lock that a fault can have left."""
    for entry in history.entries["withheld"]:
        faults = [
            fault["time"] for fault in history.faults if fault["store"] and fault["start"] < entry["found"]
        ]
        what = f"seconds after a fault of the store that it withheld {entry['objects'][0]}"
        yield at_most(entry["time"] - max(faults, default=-math.inf), limits.WITHHELD_SECONDS, what)


def store_takes_writes_again(history: History) -> Findings:
    """MinIO's too. It bounds the other thing that `pauses_end` excuses."""
    for calm, kind in history.calms_between(history.faults):
        until = history.refused_until(calm)
        if until > calm[0] + limits.STALL_SECONDS:
            faults = [
                fault["time"] for fault in history.faults if fault["store"] and fault["time"] <= calm[0]
            ]
            what = f"seconds after a fault of the store that it took no write, since {kind} at {history.at(calm[0])}"
            yield at_most(until - max(faults, default=-math.inf), limits.REFUSED_SECONDS, what)


def causes_given(history: History, job: Job) -> list[Span]:
    """When an event or a call of `status` gave a cause."""
    spans = [(event["time"],) * 2 for event in history.events[job.name] if event.get("cause")]
    for entry in history.of("status", job.name):
        if entry["status"]["cause"] or (entry["status"].get("stall") or {}).get("cause"):
            spans.append(span_of(entry))
    return spans


def pauses_are_explained(history: History) -> Findings:
    for job in history.jobs:
        calms = [calm for calm, _ in history.calms(job)]
        statuses = history.of("status", job.name)
        for entry in statuses:
            if entry["status"]["state"] == "paused":
                yield Evidence(bool(entry["status"]["cause"]), f"{job.name} paused with no cause")
        for start, end in [gap for sink in job.sinks for gap in history.gaps(job, sink)]:
            if end - start > limits.EXPLAIN_SECONDS:
                causes = [entry["status"]["cause"] for entry in statuses if start < entry["time"] < end]
                causes += [
                    event.get("cause") for event in history.events[job.name] if start < event["time"] < end
                ]
                # A store that is down can't be told, or asked. One that has been back for long can.
                if all(overlap(calm, (start, end)) <= limits.EXPLAIN_SECONDS for calm in calms):
                    causes += [
                        takes_store_down(fault)
                        for fault in history.faults
                        if overlap(span_of(fault), (start, end)) > 0
                    ]
                what = (
                    f"{job.name} stood still from {history.at(start)} to {history.at(end)} and gave no cause"
                )
                yield Evidence(any(causes), what)


def causes_come_in_time(history: History) -> Findings:
    """A cause covers the moment at which it is given, and not the rest of a gap.

    Only a leader gives causes, so the time begins again with a fault that may have hit it. Links that flap
    may keep a replay moving, and then the cause of its failure stands.
    """
    blows = [(fault["start"],) * 2 for fault in history.faults if not spares_leader(history, fault)]
    blows += [span_of(fault) for fault in history.faults if fault["kind"] == "flap"]
    for job, sink in history.sinks():
        covers = causes_given(history, job) + history.outages(job) + blows
        for gap in history.gaps(job, sink):
            for start, end in uncovered(gap, covers) if gap[1] - gap[0] > limits.STALL_SECONDS else ():
                is_led = all(spares_leader(history, fault) for fault in history.faults_behind((start, end)))
                limit = limits.STALL_EVENT_SECONDS if is_led else limits.EXPLAIN_SECONDS
                what = f"seconds that {job.name}.{sink} stood still from {history.at(start)} with no cause"
                yield at_most(end - start, limit, what)


def lost_workers_were_lost(history: History) -> Findings:
    """Where workers have only been killed, a recovery blames no other. In a partition either side may be lost."""
    for job in history.jobs:
        for event in history.recoveries(job, (history.origin, history.end)):
            faults = history.faults_behind((event["time"] - event["paused_ms"] / 1000, event["time"]))
            is_plain = all(fault["kind"] in KILLS | {"kill_all", "restart"} for fault in faults)
            if is_plain and history.dates_are_right((history.origin, history.end)):
                well = [lost for lost in event["lost"] if all(spares(fault, [lost]) for fault in faults)]
                yield Evidence(not well, f"{job.name} at {history.at(event['time'])} blamed {well}: {event}")


def stillness_during_faults(
    history: History, job: Job, sink: str, was_running: bool = True
) -> Iterator[tuple[int, Span]]:
    """For each fault, by index, that found the sink saving: the longest span in which it then saved nothing.

    The span may outlast the fault, and ends with the next one. Without `was_running`, these are the faults
    that found it still from the one before.
    """
    gaps = list(history.gaps(job, sink))
    for index, fault in enumerate(history.faults):
        during = [gap for gap in gaps if overlap(gap, span_of(fault)) > 0]
        if not during or during[0][0] >= fault["start"]:
            continue
        if (history.healed_before(index) + 0.5 < during[0][0]) == was_running:
            since, until = history.until_next(index)
            start, end = max(during, key=lambda gap: overlap(gap, (since, until)))
            yield index, (max(start, since), min(end, until))


def standing_still(history: History, job: Job, sink: str, fault: Entry) -> str:
    return f"seconds that {job.name}.{sink} stood still in {fault['kind']} at {history.at(fault['start'])}"


def lost_workers_are_replaced(history: History) -> Findings:
    """A job that is still from the fault before has what is left of its 15 s as well, if the store was up."""
    for (job, sink), was_running in itertools.product(history.sinks(), (True, False)):
        for index, (start, end) in stillness_during_faults(history, job, sink, was_running):
            fault = history.faults[index]
            limit: float = limits.KILLED_SECONDS if fault["kind"] in KILLS else limits.REPLACE_SECONDS
            if not was_running:
                lately = start - limits.RESUME_SECONDS, end
                if any(overlap(outage, lately) > 0 for outage in history.outages(job)):
                    continue
                limit += max(0, history.healed_before(index) + limits.RESUME_SECONDS - start)
            if fault["survivable"]:
                yield at_most(end - start, limit, standing_still(history, job, sink, fault))


def untouched_jobs_go_on(history: History) -> Findings:
    """The death of a leader that runs none of the job leaves it untouched too. A silent one takes longer."""
    for job, sink in history.sinks():
        for index, still in stillness_during_faults(history, job, sink):
            fault = history.faults[index]
            workers, leaders = history.workers_of(job, fault["start"]), history.leader_at(fault["start"])
            needed = workers if fault["kind"] in KILLS and len(fault["hosts"]) == 1 else workers + leaders
            if workers and leaders and not fault["store"] and spares(fault, needed):
                what = standing_still(history, job, sink, fault)
                yield at_most(overlap(still, span_of(fault)), limits.UNTOUCHED_SECONDS, what)


def spares_leader(history: History, fault: Entry) -> bool:
    leaders = history.leader_at(fault["start"])
    return bool(leaders) and not fault["store"] and spares(fault, leaders)


def spares(fault: Entry, addresses: list[str]) -> bool:
    return {address.split(":")[0] for address in addresses}.isdisjoint(fault["hosts"])


def nothing_is_rolled_back_for_nothing(history: History) -> Findings:
    """Not for the death of another job's worker, even the leader; nor for garbage, or a disk that is slow."""
    for job in history.jobs:
        for index, _ in stillness_during_faults(history, job, "out"):
            fault, span = history.faults[index], history.until_next(index)
            workers = history.workers_of(job, fault["start"])
            is_elsewhere = fault["kind"] in KILLS and len(fault["hosts"]) == 1 and spares(fault, workers)
            if workers and (is_elsewhere or fault["kind"] in HARMLESS) and history.dates_are_right(span):
                found = history.recoveries(job, span)
                yield Evidence(not found, f"{job.name}, {fault['kind']} at {history.at(span[0])}: {found}")


def outages_are_logged(history: History) -> Findings:
    """A job that had no worker at all logs a recovery, with no less than the time for which that was so."""
    for job in history.jobs:
        for index, (_, end) in stillness_during_faults(history, job, "out"):
            fault, span = history.faults[index], history.until_next(index)
            resumed = fault["time"] + 0.5 < end < span[1]
            goes_on = any(start > end for start, _ in history.gaps(job, "out"))
            origins = [entry["status"].get("origin") for entry in history.of("status", job.name)]
            started = any(origin and origin < fault["time"] for origin in origins)
            had_begun = started or history.workers_of(job, fault["start"])
            if (
                fault["kind"] == "kill_all"
                and had_begun
                and resumed
                and goes_on
                and history.dates_are_right(span)
            ):
                logged = sum(event["paused_ms"] for event in history.recoveries(job, span)) / 1000
                least = fault.get("seconds", 0)
                what = f"{job.name} logged {logged:.2f} s for an outage of {least} s at {history.at(span[0])}"
                yield Evidence(logged > least, what)


def was_ended(history: History, worker: Entry) -> bool:
    """Whether a fault explains a worker's exit, or the end of the run does."""
    return any(over["time"] < worker["time"] for over in history.entries["over"]) or any(
        fault["kind"].startswith(DEADLY)
        and not spares(fault, [worker["errors"]])
        and fault["start"] < worker["time"] < fault["time"] + EXIT_LAG_SECONDS
        for fault in history.faults
    )


def is_excused(history: History, exited: Entry) -> bool:
    command, code = exited["command"], exited["code"]
    if "panicked" in exited["errors"]:
        return False
    if command == "worker":
        return code in (0, -9) and was_ended(history, exited)
    if code == 0 or (command, code) == ("wait", 3) or (code == -9 and exited.get("killed")):
        return True
    # It asks for the workers until they are up, when there may be no store yet.
    if command == "workers" and exited["time"] < history.origin:
        return True
    if code != 1 or command in ("wait", "follow"):
        return False
    faults = history.faults_behind((exited["time"], exited["time"]))
    if command in ("workers", "why"):
        # They need a leader to answer.
        return bool(faults)
    if command == "feed" and any(
        ack["start"] > exited["start"] - 0.1 and ack["time"] < exited["time"]
        for ack in history.of("ack", exited["job"])
    ):
        # Once it has begun, it waits for the store.
        return False
    return any(map(takes_store_down, faults))


def commands_ride_out_faults(history: History) -> Findings:
    for entry in history.entries["exit"]:
        what = f"{entry['command']} {entry['job'] or ''} exited with {entry['code']}"
        what += f" at {history.at(entry['time'])}: {entry['errors'].strip()}"
        yield Evidence(is_excused(history, entry), what)


PROMISES: list[Callable[[History], Findings]] = [
    identical_output,
    saved_output_is_right,
    saved_output_stays,
    acknowledged_input_stays,
    deadlocks_are_true,
    growth_is_needed,
    stalls_are_short,
    growth_is_prompt,
    memory_is_bounded,
    pauses_end,
    store_serves_again,
    store_takes_writes_again,
    pauses_are_explained,
    causes_come_in_time,
    lost_workers_were_lost,
    lost_workers_are_replaced,
    untouched_jobs_go_on,
    nothing_is_rolled_back_for_nothing,
    outages_are_logged,
    commands_ride_out_faults,
]


def report(history: History) -> bool:
    """Prints a verdict on each promise, and returns whether none was broken."""
    kinds = sorted(fault["kind"] for fault in history.faults)
    counts = ", ".join(f"{len(list(same))} {kind}" for kind, same in itertools.groupby(kinds))
    print(f"{len(history.jobs)} jobs, {len(kinds)} faults: {counts}")
    verdicts = [print_verdict(promise.__name__, promise(history)) for promise in PROMISES]
    return all(verdicts)
