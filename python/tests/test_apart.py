"""Each stage's file is described as if it were alone."""

import calendar
import os

import pytest

import kahn
from kahn.stages.apart import MOST_COPIES, Apart
from kahn.stages.host import explain


def test_only_calls_with_one_key_share_a_python():
    apart = Apart(explain)
    try:
        apart.call("first", exec, "import calendar; calendar.setfirstweekday(6)")
        with pytest.raises(kahn.StageError, match="ZeroDivisionError"):
            apart.call("first", eval, "1 / 0")
        others = [str(number) for number in range(2 * MOST_COPIES)]
        keys = [key for other in others for key in (other, "first")]
        days = [apart.call(key, eval, "__import__('calendar').firstweekday()") for key in keys]
        assert days == [0, 6] * len(others) and calendar.firstweekday() == 0
    finally:
        for copy in apart._copies.values():
            os.kill(copy.pid, 9)
            os.waitpid(copy.pid, 0)


@pytest.mark.parametrize(
    "top, words",
    [
        ("import os; os._exit(3)", "exit status: 3"),
        ("import ctypes; ctypes.string_at(0)", "(?s)SIGSEGV.*line 1"),
    ],
)
def test_a_file_that_ends_its_python_is_explained(top, words, empty, tmp_path):
    (file := tmp_path / "stage.py").write_text(top)
    network = kahn.Network("ends")
    network.chain(network.add("stage", "python", file=str(file)), network.add("out", "sink"))
    with pytest.raises(kahn.KahnError, match=words):
        empty.submit(network)
