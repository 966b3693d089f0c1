"""The judge passes a good record, and fails each bad one for the right promise."""

import json
import zlib

import pytest

from historian import model, promises, workload
from historian.history import History

PLAN = {"seed": 1, "seconds": 5, "rate": 40, "workers": 4}
JOBS = workload.jobs(**PLAN)
RIGHT = {job.name: model.outputs(job.network, job.fed) for job in JOBS}
WORKER, LEADER, ETCD = "10.0.0.1", "10.0.0.2", "10.0.0.101"
END = 60


def job_entries(job, still, events, origin, sinks, stuck_at):
    """It runs on WORKER, and saves a byte every half second, but for the span `still` in these sinks."""

    def seen(lengths):
        return {sink: right[: lengths.get(sink)] for sink, right in RIGHT[job.name].items()}

    def status(time, state, lengths):
        saving = {
            sink: {"saved_bytes": len(saved), "crc32": zlib.crc32(saved), "stuck": False}
            for sink, saved in seen(lengths).items()
        }
        if job.deadlock:
            saving["looped"]["stuck"] = time > stuck_at
        shown = {"state": state, "cause": None, "workers": [f"{WORKER}:7400"], "sinks": saving}
        if origin:
            shown |= {"origin": origin} if time > origin else {"workers": []}
        return {"type": "status", "time": time, "start": time, "status": shown}

    lengths = {sink: 0 for sink in job.sinks if sink != "looped"}
    for tick in range(1, 2 * END):
        for sink in lengths:
            lengths[sink] += not (sink in sinks and still[0] < tick / 2 < still[1])
        yield status(tick / 2 + 0.01, "running", lengths)
    yield status(END, "deadlocked" if job.deadlock else "finished", {})
    yield exited("wait", 3 if job.deadlock else 0, END)
    if job.fed:
        yield {"type": "ack", "time": 1, "start": 0.5, "durable": 0, "sent": 0}
        yield {"type": "ack", "time": END, "start": 50, "durable": len(job.fed), "sent": len(job.fed)}
    if job.deadlock:
        events = [*events, {"event": "deadlock", "time": 1, "cycle": list(job.deadlock)}]
    for channel in job.growing or ():
        events = [*events, *growth(1, channel)]
    yield {"type": "events", "time": END, "events": events}
    for sink, saved in seen({}).items():
        read = {"time": END, "start": END, "sink": sink, "length": len(saved), "crc32": zlib.crc32(saved)}
        yield {"type": "read", "command": "cat", "offset": 0, "whole": True, **read}
        yield {"type": "followed", **read}


def fault(kind, host, seconds, survivable=True):
    touched = {"hosts": [host], "store": host == ETCD, "survivable": survivable, "seconds": seconds}
    return {"type": "fault", "kind": kind, "start": 10, "time": 10 + seconds, **touched}


def exited(command, code, time, errors="", start=0.5):
    how = {"command": command, "code": code, "errors": errors}
    return {"type": "exit", "job": "feedback", "time": time, "start": start, **how}


def withheld(start, found, time):
    times = {"start": start, "found": found, "time": time}
    return {"type": "withheld", "job": "feedback", "objects": ["http://minio/kahn/a"], **times}


def recovery(time, paused_ms, lost=WORKER):
    how = {"paused_ms": paused_ms, "lost": [f"{lost}:7400"], "cause": "a worker died"}
    return [{"event": "recovery", "time": time, **how}]


def stall(time):
    return [{"event": "stall", "time": time, "cause": "a worker is silent"}]


def held_up_by(name):
    return [{"event": "resume", "time": 40, "paused_ms": 26000, "cause": f"s3://kahn/{name}: no answer"}]


def growth(time, channel="split.0->join.0"):
    grew = {"channel": channel, "reason": "starvation", "cycle": [], "stalled_ms": 1}
    return [{"event": "grow", "time": time, **grew}]


def broken(folder, others, still=(0, 0), events=(), origin=None, sinks=("out", "raw"), stuck_at=1, edit=list):
    members = [{"address": f"{host}:7400", "is_leader": host == LEADER} for host in (WORKER, LEADER)]
    entries = [
        {"type": "run", "time": 0, **PLAN},
        {"type": "members", "time": 1, "workers": members},
        *others,
    ]
    entries += [
        entry | {"job": job.name}
        for job in JOBS
        for entry in job_entries(job, still, events, origin, sinks, stuck_at)
    ]
    (folder / "record.jsonl").write_text("\n".join(map(json.dumps, edit(entries))))
    history = History(folder)
    return {each.__name__ for each in promises.PROMISES if not all(found.holds for found in each(history))}


BLIP, KILL = fault("kill_store", ETCD, 1, survivable=False), fault("kill", WORKER, 7)
BLACKOUT = fault("kill_all", WORKER, 7, survivable=False)
CUT = fault("one_pair", WORKER, 12, survivable=False)
GOOD = {
    "the check kills a feeder": ([exited("feed", -9, 13) | {"killed": True}],),
    "the check kills a worker": ([KILL, exited("worker", -9, 10.2, WORKER)],),
    "workers are ended after the run": ([{"type": "over", "time": END}, exited("worker", -9, 61, WORKER)],),
    "a partition is explained": ([CUT], (10, 23), stall(15)),
    "no fault": ([],),
    "a killed worker is replaced": ([KILL], (10, 12), recovery(12, 2000)),
    "the store is down": ([fault("kill_store", ETCD, 13, survivable=False)], (10, 24)),
    "status exits 1 in a blip": ([BLIP, exited("status", 1, 11)],),
    "feed cannot begin in a blip": ([BLIP, exited("feed", 1, 11, start=10)],),
    "why finds no leader": ([KILL, exited("why", 1, 13)],),
    "a fault leaves a lock while the objects are searched": ([BLIP, withheld(9, 19, 40)],),
    "an outage is logged": ([BLACKOUT], (10, 18), recovery(18, 8000)),
}
COMMANDS = "commands_ride_out_faults"
BAD = {
    "the kernel kills a command": (COMMANDS, [exited("status", -9, 13)]),
    "the kernel kills a worker in a partition": (COMMANDS, [CUT, exited("worker", -9, 13, WORKER)]),
    "the kernel kills a worker beside a killed one": (COMMANDS, [KILL, exited("worker", -9, 13, LEADER)]),
    "a worker leaves unasked": (COMMANDS, [exited("worker", 0, 13, WORKER)]),
    "a partition stalls a job in silence": ("causes_come_in_time", [CUT], (10, 21)),
    "a cause comes only as the gap ends": (
        "causes_come_in_time",
        [fault("pause_all", LEADER, 12, survivable=False)],
        (10, 25),
        stall(24),
    ),
    "a healthy worker is blamed": ("lost_workers_were_lost", [KILL], (10, 12), recovery(12, 2000, LEADER)),
    "a deadlock after a recovery is misreported": (
        "growth_is_prompt",
        [fault("kill_all", WORKER, 1, survivable=False)],
        (10, 24),
        recovery(12, 2000) + growth(23.5),
    ),
    "a worker is lost during a recovery, and never replaced": (
        "lost_workers_are_replaced",
        [fault("kill", WORKER, 1), fault("kill", WORKER, 13) | {"start": 11.2, "time": 24.2}],
        (10, 36),
        stall(18) + stall(25) + stall(32),
    ),
    "a killed worker is not replaced until it restarts": ("lost_workers_are_replaced", [KILL], (10, 17.5)),
    "nor is one that is soon back": ("lost_workers_are_replaced", [fault("kill", WORKER, 3)], (10, 20)),
    "no cause is given while one etcd member is paused": (
        "pauses_are_explained",
        [fault("pause_etcd", ETCD, 7)],
        (10, 24),
    ),
    "feed exits 1 long after a blip": (COMMANDS, [BLIP, exited("feed", 1, 45)]),
    "feed gives up in a blip": (COMMANDS, [BLIP, exited("feed", 1, 11)]),
    "status fails for one etcd member": (COMMANDS, [fault("kill_etcd", ETCD, 3), exited("status", 1, 11)]),
    "a worker gives up in a blip": (COMMANDS, [BLIP, exited("worker", 1, 11)]),
    "why panics": (COMMANDS, [KILL, exited("why", 101, 13)]),
    "a thread of why panics": (COMMANDS, [KILL, exited("why", 1, 13, "thread 'x' panicked at")]),
    "an object is withheld before any fault": ("store_serves_again", [BLIP, withheld(1, 9.5, 40)]),
    "a job blames an object that MinIO serves": ("pauses_end", [BLIP], (10, 41), held_up_by("a")),
    "a lock outlasts two minutes": ("store_serves_again", [BLIP, withheld(9, 19, 132)]),
    "workers fails with no fault": (COMMANDS, [exited("workers", 1, 13)]),
    "an idle leader's death stops the jobs": ("untouched_jobs_go_on", [fault("kill", LEADER, 7)], (10, 15)),
    "an idle leader's death rolls them back": (
        "nothing_is_rolled_back_for_nothing",
        [fault("kill_leader", LEADER, 7)],
        (10, 11),
        recovery(11, 500),
    ),
    "an outage is logged short": ("outages_are_logged", [BLACKOUT], (10, 18), recovery(18, 38)),
}


@pytest.mark.parametrize("name", GOOD)
def test_a_good_record_passes(name, tmp_path):
    assert broken(tmp_path, *GOOD[name]) == set()


@pytest.mark.parametrize("name", BAD)
def test_a_bad_record_fails(name, tmp_path):
    promise, *record = BAD[name]
    assert promise in broken(tmp_path, *record)


@pytest.mark.parametrize(("stuck_at", "is_late"), [(31, False), (33, True)])
def test_a_true_deadlock_is_reported_within_15_s_of_the_repair(stuck_at, is_late, tmp_path):
    cut = fault("one_pair", WORKER, 16, survivable=False) | {"start": 0.1, "time": 17}
    assert is_late == ("pauses_end" in broken(tmp_path, [cut], stuck_at=stuck_at))


@pytest.mark.parametrize(
    ("promise", "faults", "still"),
    [("pauses_end", [], (20, 27)), ("untouched_jobs_go_on", [fault("pause", "10.0.0.3", 7)], (10, 15))],
)
def test_a_second_sink_of_a_fed_job_is_timed(promise, faults, still, tmp_path):
    assert promise in broken(tmp_path, faults, still, sinks=["raw"])


@pytest.mark.parametrize(("origin", "is_owed"), [(9.9, True), (17.5, False)])
def test_a_job_that_began_unseen_must_log_its_outage(origin, is_owed, tmp_path):
    assert is_owed == ("outages_are_logged" in broken(tmp_path, [BLACKOUT], (10, 18), origin=origin))


@pytest.mark.parametrize(("named", "is_excused"), [("a", True), ("ab", False)])
def test_a_stall_is_excused_by_the_withheld_object_that_it_names(named, is_excused, tmp_path):
    locks = [withheld(11, 19, 55) | {"job": job.name} for job in JOBS]
    assert is_excused != ("pauses_end" in broken(tmp_path, [BLIP, *locks], (10, 41), held_up_by(named)))


@pytest.mark.parametrize(("late", "is_still"), [({"status"}, False), ({"status", "exit"}, True)])
def test_a_job_has_stopped_once_wait_says_so(late, is_still, tmp_path):
    def delay(entries):
        return [
            entry | {"time": END + 8} if entry["type"] in late and entry["time"] == END else entry
            for entry in entries
        ]

    assert is_still == ("pauses_end" in broken(tmp_path, [], edit=delay))


@pytest.mark.parametrize(("origin", "is_late"), [(26, False), (21, True)])
def test_a_growth_before_the_first_status_is_timed_from_the_jobs_start(origin, is_late, tmp_path):
    def hide(entries):
        return [entry for entry in entries if entry["type"] != "status" or entry["time"] > 28]

    found = broken(tmp_path, [BLIP], events=growth(27), origin=origin, edit=hide)
    assert is_late == ("growth_is_prompt" in found)


def test_wait_must_not_return_while_the_job_runs(tmp_path):
    def hasten(entries):
        return [entry | {"time": END - 3} if entry["type"] == "exit" else entry for entry in entries]

    assert "deadlocks_are_true" in broken(tmp_path, [], edit=hasten)
