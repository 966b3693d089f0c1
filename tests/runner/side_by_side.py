"""A pytest plugin for tests that run one program, which mostly waits, and then judge what it said.

Such a test is marked `program(plan=Plan(...))` and takes the fixture `outcome`. After all other tests, the programs
run as many at once as the cores allow, and each test is judged as soon as its program has ended.
"""

import os
import subprocess
import tempfile
import time
from collections import deque
from collections.abc import Callable, Generator, Iterator, Mapping, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

import pytest

# A program is busiest while it starts.
SECONDS_BETWEEN_STARTS = 0.25


@dataclass(frozen=True)
class Outcome:
    returncode: int
    stdout: str
    stderr: str
    seconds: float
    cpu_seconds: float


@dataclass(frozen=True)
class Plan:
    run: Callable[[], Outcome]
    cores: float
    """What is set aside for it. One that asks for all runs alone."""
    seconds: float = 0
    """The longest start first."""
    is_apart: bool = False
    """It runs only when those that are not apart have ended."""


OUTCOME = pytest.StashKey[Future[Outcome]]()


def measure(line: Sequence[str | Path], folder: Path, environment: Mapping[str, str], limit: int) -> Outcome:
    """Runs a program, and kills it after `limit` seconds."""
    with (
        tempfile.TemporaryFile("a+", errors="replace") as out,
        tempfile.TemporaryFile("a+", errors="replace") as err,
    ):
        started = time.monotonic()
        line = ["timeout", "--foreground", "--verbose", "--signal=KILL", str(limit), *line]
        child = subprocess.Popen(
            line, cwd=folder, env=environment, stdin=subprocess.DEVNULL, stdout=out, stderr=err
        )
        _, status, usage = os.wait4(child.pid, 0)
        child.returncode = os.waitstatus_to_exitcode(status)
        out.seek(0)
        err.seek(0)
        seconds = time.monotonic() - started
        return Outcome(child.returncode, out.read(), err.read(), seconds, usage.ru_utime + usage.ru_stime)


def plan_of(item: pytest.Item) -> Plan | None:
    marker = item.get_closest_marker("program")
    return marker.kwargs["plan"] if marker else None


def as_they_end(plans: Mapping[pytest.Item, Plan]) -> Iterator[pytest.Item]:
    waiting = deque(sorted(plans, key=lambda item: -plans[item].seconds))
    running: dict[Future[Outcome], pytest.Item] = {}
    cores = len(os.sched_getaffinity(0))
    with ThreadPoolExecutor(len(plans) + 1) as pool:
        while waiting or running:
            taken = sum(plans[item].cores for item in running.values())
            starts = bool(waiting) and (not running or taken + plans[waiting[0]].cores <= cores)
            if starts:
                item = waiting.popleft()
                item.stash[OUTCOME] = pool.submit(plans[item].run)
                running[item.stash[OUTCOME]] = item
            ended, _ = wait(running, SECONDS_BETWEEN_STARTS if starts else None, FIRST_COMPLETED)
            yield from map(running.pop, ended)


def pytest_itemcollected(item: pytest.Item) -> None:
    if (plan := plan_of(item)) and plan.is_apart:
        item.add_marker("apart")


@pytest.hookimpl(wrapper=True)
def pytest_runtestloop(session: pytest.Session) -> Generator[None, object, object]:
    plans = {item: plan for item in session.items if (plan := plan_of(item))}
    if session.config.option.collectonly or not plans:
        return (yield)
    if hasattr(session.config, "workerinput"):
        raise pytest.UsageError("these tests run side by side already: leave out --numprocesses")
    session.items = [item for item in session.items if item not in plans]
    result = yield
    for is_apart in False, True:
        for item in as_they_end({item: plan for item, plan in plans.items() if plan.is_apart == is_apart}):
            item.ihook.pytest_runtest_protocol(item=item, nextitem=None)
            if session.shouldfail:
                raise session.Failed(session.shouldfail)
    return result


@pytest.fixture
def outcome(request: pytest.FixtureRequest) -> Outcome:
    done: Outcome = request.node.stash[OUTCOME].result()
    request.node.user_properties.append(("cost", [done.seconds, done.cpu_seconds]))
    print(done.stdout, done.stderr)
    return done
