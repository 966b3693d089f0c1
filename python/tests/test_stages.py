"""Python stages on real workers."""

import contextlib
import ctypes
import os
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from conftest import wait_until

import kahn

WORDS = 64


class Total(kahn.Stage):
    """It keeps an input in its state, which the next firing must not overwrite."""

    words = kahn.In(np.uint64, WORDS)
    totals = kahn.Out(np.uint64, WORDS)

    def start(self, state):
        state.total, state.last = np.zeros(WORDS, np.uint64), np.zeros(WORDS, np.uint64)

    def fire(self, state, words):
        state.total += words ^ state.last
        state.last = words
        self.totals.write(state.total)

    def finish(self, state):
        self.totals.write(state.last)


def totals(count):
    words = (
        np.arange(count, dtype=np.uint64)[:, None] + np.arange(WORDS, dtype=np.uint64) * 0x9E3779B97F4A7C15
    )
    return np.vstack([np.cumsum(words ^ np.vstack([words[:1] * 0, words[:-1]]), axis=0), words[-1:]])


def line(name, stage, tokens=100, **source):
    network = kahn.Network(name)
    numbers = network.add("numbers", "count", tokens=tokens, size=8 * WORDS, **source)
    network.chain(numbers, network.add("stage", stage), network.add("out", "sink"))
    return network


def is_alive(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except OSError:
        return False


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    """One thread, which every job must share."""
    cluster = kahn.Cluster(tmp_path_factory.mktemp("shared") / "store")

    def is_up():
        # The worker makes the store.
        with contextlib.suppress(kahn.BadInput):
            return cluster.workers()

    with cluster.local_workers(1, memory="1GiB"):
        wait_until(is_up)
        yield cluster


def test_killed_workers_and_a_killed_python_leave_the_same_bytes(empty, start_worker):
    job = empty.submit(line("totals", Total(), None, rate=1000))

    def start_and_let_save():
        worker, before = start_worker("--allow-programs"), job.status().sinks["out"].saved_bytes
        wait_until(lambda: job.status().sinks["out"].saved_bytes > before + 700 * 8 * WORDS)
        return worker

    for _ in range(2):
        worker = start_and_let_save()
        worker.kill()
        worker.wait()
    worker = start_and_let_save()
    for python in pythons_of(worker):
        os.kill(python, signal.SIGKILL)
    wait_until(lambda: any("SIGKILL" in event.get("cause", "") for event in job.events()))
    job.stop()
    saved = job.read("out", (np.uint64, WORDS))
    assert len(saved) > 2100 and np.array_equal(saved, totals(len(saved) - 1))
    assert any(event["event"] == "recovery" for event in job.events())


def pythons_of(worker):
    lists = Path(f"/proc/{worker.pid}/task").glob("*/children")
    children = [int(child) for children in lists for child in children.read_text().split()]
    return [child for child in children if "kahn.stages" in Path(f"/proc/{child}/cmdline").read_text()]


def test_a_spare_takes_over_a_python_stage_while_its_neighbours_run_on(empty, start_worker):
    workers, network = [start_worker("--allow-programs") for _ in range(4)], kahn.Network("totals")
    numbers = network.add("numbers", "count", size=8 * WORDS, rate=1000, group="outer")
    network.chain(
        numbers, network.add("stage", Total(), group="inner"), network.add("out", "sink", group="outer")
    )
    job = empty.submit(network, workers=2)

    def let_save():
        before = job.status().sinks["out"].saved_bytes
        wait_until(lambda: job.status().sinks["out"].saved_bytes > before + 3000 * 8 * WORDS)

    for _ in range(2):
        let_save()
        wait_until(lambda: len(empty.workers()) > 2)
        next(filter(pythons_of, workers)).kill()
    let_save()
    job.stop()
    saved = job.read("out", (np.uint64, WORDS))
    assert np.array_equal(saved, totals(len(saved) - 1))
    assert [len(event.get("replaced", {})) for event in job.events() if event["event"] == "recovery"] == [
        1,
        1,
    ]


class Late(kahn.Stage):
    """Reads all of one branch of a fork before the other, which deadlocks on small queues."""

    first = kahn.In(np.uint64, 1, may_end=True)
    second = kahn.In(np.uint64, 1)
    out = kahn.Out(np.uint64, 1)

    def start(self, state):
        state.count, state.has_all = 0, False

    def reads(self, state):
        return [self.second if state.has_all else self.first]

    def fire(self, state, first, second):
        if second is not None:
            self.out.write(second + state.count)
        state.count += first is not None
        state.has_all = first is None


def test_a_stage_that_blocks_has_its_queue_grown(shared):
    network = kahn.Network("late", capacity=64)
    network.chain(network.add("numbers", "count", tokens=5000), network.add("fork", "fork"))
    network.chain(network.add("late", Late()), network.add("out", "sink"))
    network.connect("fork.0", "late.first")
    network.connect("fork.1", "late.second")
    job = shared.submit(network)
    job.wait(60)
    assert np.array_equal(job.read("out", "<u8"), np.arange(5000) + 5000)
    assert any(event["event"] == "grow" for event in job.events())


class Faulty(kahn.Stage):
    words = kahn.In(np.uint64, WORDS)
    out = kahn.Out(np.uint64, WORDS)

    def __init__(self, fault):
        self.fault = fault

    def fire(self, state, words):
        match self.fault if words[0] >= 2 else None:
            case "raises":
                raise KeyError("no such antenna")
            case "crashes":
                ctypes.string_at(0)
            case "exits":
                os._exit(7)
            case "kills_itself":
                os.kill(os.getpid(), signal.SIGKILL)
            case "leaks":
                ctypes.pythonapi.Py_IncRef(ctypes.py_object(np.ones(1 << 17)))
            case "gorges":
                np.ones(1 << 28).sum()
            case "drifts":
                words += np.random.default_rng().integers(1 << 60, dtype=np.uint64)
            case "converts":
                words = words / 2
            case "forgets":
                self.seen = words[0]
            case Path() as marker:
                marker.write_text(f"{os.getpid()}\n")
                signal.pause()
        self.out.write(words)


@pytest.mark.parametrize(
    ("fault", "said"),
    [
        ("raises", ["KeyError: 'no such antenna'", 'test_stages.py", line', "raise KeyError("]),
        ("crashes", ["SIGSEGV", 'test_stages.py", line']),
        ("exits", ["exit status: 7"]),
        ("kills_itself", ["SIGKILL"]),
        ("leaks", ["look for a leak"]),
        ("gorges", ["more `--memory`", 'test_stages.py", line']),
        ("drifts", ["firing 3 did something else", "test_stages.py, line"]),
        ("converts", ["`out` is declared as uint64, but was given float64", "self.out.write(words)"]),
        ("forgets", ["keep it in `state.seen`", "self.seen = words[0]"]),
    ],
)
def test_a_fault_is_named_and_harms_no_other_job(shared, fault, said):
    (before,) = shared.workers()
    other = shared.submit(line(f"beside-{fault}", Total(), 500, rate=1000))
    with pytest.raises(kahn.JobStopped) as stopped:
        shared.submit(line(fault, Faulty(fault), 2000)).wait(60)
    for words in ["`stage`", *said]:
        assert words in stopped.value.status.cause
    other.wait(60)
    assert np.array_equal(other.read("out", (np.uint64, WORDS)), totals(500))
    assert not any(event["event"] == "recovery" for event in other.events())
    assert [worker["address"] for worker in shared.workers()] == [before["address"]]


def hung_python(cluster, marker):
    job = cluster.submit(line("hangs", Faulty(marker)))
    wait_until(lambda: marker.exists() and marker.read_text())
    return job, int(marker.read_text())


def test_a_stage_that_hangs_holds_up_only_its_job_and_ends_with_it(shared, tmp_path):
    job, python = hung_python(shared, tmp_path / "marker")
    shared.submit(line("beside-hangs", Total())).wait(60)
    wait_until(lambda: "`stage`" in str(job.status().json))
    assert is_alive(python)
    job.cancel()
    wait_until(lambda: not is_alive(python))


def test_a_stage_that_hangs_ends_with_its_worker(empty, start_worker, tmp_path):
    worker = start_worker("--allow-programs")
    _, python = hung_python(empty, tmp_path / "marker")
    worker.kill()
    wait_until(lambda: not is_alive(python))


def install(directory, factor):
    site = directory / "site-packages"
    (site / "scaling-1.0.dist-info").mkdir(parents=True)
    (site / "scaling.py").write_text(f"FACTOR = {factor}\n")
    (site / "scaling-1.0.dist-info/METADATA").write_text(
        "Metadata-Version: 2.1\nName: scaling\nVersion: 1.0\n"
    )
    (site / "scaling-1.0.dist-info/RECORD").write_text(f"scaling.py,sha256={factor},11\n")
    return os.pathsep.join([str(site), *sys.path])


SCALE = """
import kahn, numpy as np, scaling
from helper import OFFSET, shifted

class Scale(kahn.Stage):
    value, out = kahn.In(np.uint64), kahn.Out(np.uint64)
    def __init__(self, sign): self.sign = sign
    def fire(self, state, value): self.out.write(shifted(value * scaling.FACTOR * self.sign) + OFFSET)
"""


def test_a_job_takes_its_code_along_and_waits_for_a_like_worker(empty, start_worker, tmp_path, monkeypatch):
    own, other = install(tmp_path / "own", 3), install(tmp_path / "other", 4)
    (tmp_path / "scale.py").write_text(SCALE)
    (tmp_path / "helper.py").write_text("OFFSET = 1\ndef shifted(value): return value + 10\n")
    network = kahn.Network("scale")
    stage = network.add("stage", "python", file=tmp_path / "scale.py", parameters={"sign": 1})
    network.chain(network.add("numbers", "count", tokens=4), stage, network.add("out", "sink"))
    monkeypatch.setenv("PYTHONPATH", own)
    job = empty.submit(network)
    empty.submit(network)
    (tmp_path / "helper.py").write_text("OFFSET = 222\ndef shifted(value): return value\n")
    with pytest.raises(kahn.BadInput, match="already exists"):
        empty.submit(network)
    (tmp_path / "scale.py").unlink()

    feature = next(need for need in kahn.process_of(Total())["program"]["needs"] if "CPU" in need)
    for flags, settings, lacked in [
        ([], {}, "--allow-programs"),
        (["--allow-programs"], {"PYTHONPATH": other}, "package scaling 1.0"),
        (["--allow-programs"], {"NPY_DISABLE_CPU_FEATURES": feature.split()[-1]}, feature),
    ]:
        start_worker(*flags, **settings)
        wait_until(lambda: lacked in (job.status().cause or ""))  # noqa: B023
    start_worker("--allow-programs")
    job.wait(60)
    assert job.read("out", "<u8").tolist() == [11, 14, 17, 20]


SCRIPT = """
import dataclasses, functools, kahn, numpy as np, sys

@dataclasses.dataclass
class Seen:
    count: int = 0

@functools.cache
def step(): return 5

class Steps(kahn.Stage):
    out = kahn.Out(np.uint64, 1)
    def start(self, state): state.seen = Seen()
    def fire(self, state):
        if not isinstance(state.seen, Seen) or state.seen.count == 4: raise kahn.End
        state.seen.count += 1
        self.out.write(state.seen.count * step())

network = kahn.Network("steps")
network.chain(network.add("steps", Steps()), network.add("out", "sink"))
print(kahn.Cluster(sys.argv[1]).run(network, workers=1, threads=1).read("out", "<u8"))
"""


def test_a_script_with_no_file_gives_the_same_job_each_time(tmp_path):
    for _ in range(2):
        printed = subprocess.check_output([sys.executable, "-", tmp_path / "store"], input=SCRIPT, text=True)
        assert printed == "[ 5 10 15 20]\n"


def test_classes_of_one_name_stay_apart_in_one_interpreter(shared):
    def adding(amount):
        class Add(kahn.Stage):
            value, out = kahn.In(np.uint64), kahn.Out(np.uint64)

            def fire(self, state, value):
                self.out.write(value + amount)

        return Add()

    network = kahn.Network("adding")
    stages = [network.add(f"add{amount}", adding(amount)) for amount in [1, 10, 100]]
    network.chain(network.add("numbers", "count", tokens=3), *stages, network.add("out", "sink"))
    job = shared.submit(network)
    job.wait(60)
    assert job.read("out", "<u8").tolist() == [111, 112, 113]


def test_each_file_imports_its_own_neighbours(shared, tmp_path):
    network, stages = kahn.Network("neighbours"), []
    for offset in ["1", "10"]:
        (tmp_path / offset).mkdir()
        (tmp_path / offset / "scale.py").write_text(SCALE)
        (tmp_path / offset / "scaling.py").write_text("FACTOR = 1\n")
        (tmp_path / offset / "helper.py").write_text(f"OFFSET = {offset}\ndef shifted(value): return value\n")
        stages += [
            network.add(f"add{offset}", "python", file=tmp_path / offset / "scale.py", parameters={"sign": 1})
        ]
    network.chain(network.add("numbers", "count", tokens=2), *stages, network.add("out", "sink"))
    job = shared.submit(network)
    job.wait(60)
    assert job.read("out", "<u8").tolist() == [11, 12]


def test_a_stage_has_no_credentials_and_its_text_stays_text(tmp_path, monkeypatch):
    class Prying(Total):
        def fire(self, state, words):
            raise ValueError(f"\x1b[2J{os.environ.get('AWS_SECRET_ACCESS_KEY')}")

    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "hidden")
    with pytest.raises(kahn.JobStopped) as stopped:
        kahn.Cluster(tmp_path / "store").run(line("prying", Prying()), workers=1, threads=1)
    assert "\\u001b[2JNone" in str(stopped.value) and "\x1b" not in str(stopped.value)
    assert "\x1b[2JNone" in stopped.value.status.cause
