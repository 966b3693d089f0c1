"""A pytest plugin. With `--times`, it prints each test's outcome, seconds and CPU-seconds when the test ends,
and the last lines of one that fails.

The CPU time is that of pytest and of every process that was waited for. A test may set the property `cost` itself.
"""

import os
import time
from collections import defaultdict
from collections.abc import Generator

import pytest

LAST_LINES = 12
STARTED = pytest.StashKey[tuple[float, float]]()


def clocks() -> tuple[float, float]:
    return time.monotonic(), sum(os.times()[:4])


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--times", action="store_true", help="print each test's seconds and CPU-seconds")


def pytest_configure(config: pytest.Config) -> None:
    if config.getoption("times") and not hasattr(config, "workerinput"):
        config.pluginmanager.register(Printer(config))


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_protocol(item: pytest.Item) -> None:
    item.stash[STARTED] = clocks()


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_makereport(item: pytest.Item, call: pytest.CallInfo[None]) -> None:
    if call.when == "teardown" and "cost" not in dict(item.user_properties):
        cost = [now - before for now, before in zip(clocks(), item.stash[STARTED], strict=True)]
        item.user_properties.append(("cost", cost))


class Printer:
    def __init__(self, config: pytest.Config) -> None:
        self.config = config
        self.phases: defaultdict[str, list[pytest.TestReport]] = defaultdict(list)

    @pytest.hookimpl(wrapper=True)
    def pytest_report_teststatus(self) -> Generator[None, tuple[str, str, str], tuple[str, str, str]]:
        """Leaves out the dots."""
        category, _, word = yield
        return category, "", word

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self.phases[report.nodeid].append(report)
        if report.when != "teardown":
            return
        phases = self.phases.pop(report.nodeid)
        worst = max(phases, key=lambda phase: (phase.failed, phase.skipped))
        outcome = "FAILED" if worst.failed else "xfailed" if hasattr(worst, "wasxfail") else worst.outcome
        cost = dict(report.user_properties)["cost"]
        assert isinstance(cost, list)
        writer = self.config.get_terminal_writer()
        writer.line(f"{outcome:7} {cost[0]:6.1f} s {cost[1]:6.1f} cpu  {report.nodeid}")
        if worst.failed:
            errors = [line for line in worst.longreprtext.splitlines() if line.startswith("E ")]
            for line in worst.capstdout.splitlines()[-LAST_LINES:] + errors[:LAST_LINES]:
                writer.line(f"    | {line[:300]}")
        writer.flush()
