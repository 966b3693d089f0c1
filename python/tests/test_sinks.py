"""Python stages that write to another system."""

import contextlib
import os
import signal
import sqlite3
import subprocess
from pathlib import Path

import numpy as np
import pytest
from conftest import wait_until

import kahn

ROWS = 300


class Rows(kahn.Sink):
    """Only `sync` commits, so rows are lost if a checkpoint ever passes it. Each fault happens once."""

    numbers = kahn.In(np.uint64, 1)

    def __init__(self, folder, faults=()):
        self.folder, self.faults = folder, dict(faults)

    def start(self, state):
        state.position = 0

    def connect(self, state, fresh):
        self.database = sqlite3.connect(self.folder / "rows.db")
        self.database.execute("create table if not exists rows (position integer primary key, number)")
        self.database.execute("create table if not exists starts (run, fresh, position)")
        self.database.execute("insert into starts values (?, ?, ?)", (self.run_number, fresh, state.position))
        if fresh:
            self.database.execute("delete from rows")
        self.database.commit()

    def fire(self, state, numbers):
        fault, marker = self.faults.get(state.position), self.folder / str(state.position)
        if fault and not marker.exists():
            marker.touch()
            if fault is signal.SIGKILL:
                os.kill(os.getpid(), fault)
            raise fault
        self.database.execute("replace into rows values (?, ?)", (state.position, int(numbers[0])))
        state.position += 1

    def sync(self, state):
        self.database.commit()


def table(folder, name):
    with contextlib.closing(sqlite3.connect(folder / "rows.db")) as database:
        return database.execute(f"select * from {name}").fetchall()


def into(sink, kind, **source):
    network = kahn.Network("rows")
    network.chain(network.add("numbers", kind, size=8, **source), network.add("rows", sink))
    return network


def test_a_sink_has_each_row_once_after_a_kill_a_stall_and_a_failure(empty, start_worker, tmp_path):
    kahn.Trial(Rows(tmp_path)).feed(numbers=[[7]] * (ROWS + 1)).run()
    assert len(table(tmp_path, "rows")) == ROWS + 1
    faults = {150: signal.SIGKILL, 200: kahn.Temporary("it is locked"), 250: KeyError("a mistake")}
    network = into(Rows(tmp_path, faults), "live")
    start_worker("--allow-programs")
    job = empty.submit(network)
    with job.feed("numbers") as feeder:
        feeder.write(np.arange(100, dtype=np.uint64))
        # Only a checkpoint trims the journal.
        wait_until(lambda: job.status().json["live_sources"]["numbers"]["trimmed"] == 800)
        assert len(table(tmp_path, "rows")) == 100
        feeder.write(np.arange(100, ROWS, dtype=np.uint64))
    with pytest.raises(kahn.JobStopped, match="a mistake"):
        job.wait(60)
    empty.submit(network).wait(60)
    assert table(tmp_path, "rows") == [(number, number) for number in range(ROWS)]
    runs, are_fresh, _ = zip(*table(tmp_path, "starts")[1:], strict=True)
    # The kill has set it apart, so the stall costs no run.
    assert list(runs) == sorted([*set(runs), runs[1]]) and are_fresh[0] and not any(are_fresh[-3:])
    assert any(event["event"] == "stall" and "it is locked" in str(event) for event in job.events())
    with pytest.raises(kahn.BadInput, match="elsewhere"):
        list(job.stream("rows"))


def test_the_reference_saves_a_sinks_input_and_touches_nothing(empty, tmp_path):
    into(Rows(tmp_path), "count", tokens=5).save(tmp_path / "network.json")
    empty.binary.call("reference", tmp_path / "network.json", tmp_path / "right")
    assert np.fromfile(tmp_path / "right/rows.bin", "<u8").tolist() == list(range(5))
    assert not (tmp_path / "rows.db").exists()


def test_a_trial_syncs_and_connects_again_at_each_firing(tmp_path):
    kahn.Trial(Rows(tmp_path)).feed(numbers=[[5], [6]]).check()
    assert table(tmp_path, "rows") == [(0, 5), (1, 6)]
    assert table(tmp_path, "starts")[1:4] == [(0, True, 0), (0, False, 1), (0, False, 2)]


def test_a_sink_of_another_form_is_refused(tmp_path):
    class Careless(kahn.Sink):
        numbers, fire = Rows.numbers, Rows.fire

    class Wide(Rows):
        out = kahn.Out(np.uint8)

    for sink, said in [(Careless(), "def connect"), (Wide(tmp_path), "one input, and no output")]:
        with pytest.raises(kahn.StageError, match=said):
            kahn.process_of(sink)


def test_a_mend_clears_a_destination_only_on_the_users_word(empty, start_worker, tmp_path):
    def network(**sinks):
        made = kahn.Network("rows")
        made.chain(made.add("numbers", "live", size=8), made.add("both", "fork"))
        for port, (name, sink) in enumerate(sinks.items()):
            made.connect(f"both.{port}", made.add(name, sink))
        return made

    def feed(numbers, rows):
        with job.feed("numbers", offset=job.fed_bytes("numbers"), keep_open=True) as feeder:
            feeder.write(np.array(numbers, np.uint64))
        wait_until(
            lambda: job.status().json["live_sources"]["numbers"]["trimmed"] == job.fed_bytes("numbers")
        )
        assert table(tmp_path, "rows") == list(enumerate(rows))

    start_worker("--allow-programs")
    job = empty.submit(network(out="sink"))
    empty.mend(network(out="sink", rows=Rows(tmp_path)))
    feed([1, 2, 3], [1, 2, 3])
    for name, flags in [("rows", {"afresh": "rows"}), ("table", {}), ("table", {"afresh": "table"})]:
        with pytest.raises(kahn.BadInput, match=f"--clear '{name}'"):
            empty.mend(network(out="sink", **{name: Rows(tmp_path)}), **flags)
    feed([4], [1, 2, 3, 4])
    empty.mend(network(out="sink", rows=Rows(tmp_path)), clear="rows")
    feed([5], [5])
    empty.mend(network(out="sink"))
    for flags, said in [({}, "--clear 'table'"), ({"clear": ["table", "out"]}, "no sink of your own")]:
        with pytest.raises(kahn.BadInput, match=said):
            empty.mend(network(out="sink", table=Rows(tmp_path)), **flags)
    empty.mend(network(out="sink", table=Rows(tmp_path)), clear="table")
    feed([6], [6])


def test_a_frozen_python_dies_with_its_worker_before_it_can_wake(empty, start_worker, tmp_path):
    class Telling(Rows):
        def connect(self, state, fresh):
            super().connect(state, fresh)
            (tmp_path / "id").write_text(f"{os.getpid()}\n")

    def is_dead():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return Path(f"/proc/{python}/stat").read_text().rpartition(")")[2].split()[0] in "ZX"
        return True

    worker = start_worker("--allow-programs")
    empty.submit(into(Telling(tmp_path), "live"))
    wait_until(lambda: (tmp_path / "id").exists() and (tmp_path / "id").read_text().endswith("\n"))
    python = int((tmp_path / "id").read_text())
    # One of ours in their group keeps it from becoming an orphan, which the kernel would wake.
    with subprocess.Popen(["sleep", "100"], process_group=os.getpgid(python)) as anchor:
        os.killpg(os.getpgid(python), signal.SIGSTOP)
        worker.kill()
        try:
            wait_until(is_dead)
        finally:
            anchor.kill()


def test_a_sink_is_not_cleared_before_it_has_reached_a_set(empty, start_worker, tmp_path):
    class Moved(Rows):
        place = kahn.Setting("old")

    start_worker("--allow-programs")
    job = empty.submit(network := into(Moved(tmp_path), "live"))
    with job.feed("numbers", keep_open=True) as feeder:
        feeder.write(np.arange(3, dtype=np.uint64))
    wait_until(lambda: job.status().json["live_sources"]["numbers"]["trimmed"] == 24)
    job.set("rows", place="new")
    with pytest.raises(kahn.BadInput, match="yet to reach"):
        empty.mend(network, clear="rows")
    assert len(table(tmp_path, "rows")) == 3


def test_a_sink_that_takes_several_tokens_at_once_gets_the_last_few(empty, tmp_path):
    class Batches(Rows):
        numbers = kahn.In(np.uint64, 1, tokens=4)

        def fire(self, state, numbers):
            for number in numbers:
                super().fire(state, number)

    empty.run(into(Batches(tmp_path), "count", tokens=10), workers=1)
    assert table(tmp_path, "rows") == [(number, number) for number in range(10)]
