"""A trial has a Python of its own, but a notebook or a test sees what it does."""

import importlib
import logging

import numpy as np
import pytest

import kahn


def tried(action):
    class Once(kahn.Stage):
        out = kahn.Out("f8", shape=1)

        def fire(self, state):
            self.out.write(action() or 0)

    return kahn.Trial(Once(), most_firings=1).run()["out"][0].item()


def test_what_it_prints_and_logs_is_captured(capsys, caplog):
    tried(lambda: print("café") or logging.getLogger("a").info("no") or logging.getLogger("a").error("%d", 7))
    assert (capsys.readouterr().out, caplog.messages) == ("café\n", ["7"])


@pytest.mark.filterwarnings("error")
def test_its_warnings_meet_the_callers_filters():
    with pytest.raises(RuntimeWarning, match="divide by zero"):
        tried(lambda: np.float64(1) / 0)


def test_its_error_keeps_its_message_and_has_the_traceback_as_its_cause():
    with pytest.raises(ZeroDivisionError, match="^division by zero$") as raised:
        tried(lambda: 1 / 0)
    assert "in fire" in str(raised.value.__cause__)


def test_it_finds_a_package_that_the_caller_has_put_on_the_path(tmp_path, monkeypatch):
    (tmp_path / "apart.py").write_text("def seven(): return 7")
    (record := tmp_path / "apart-1.dist-info").mkdir()
    (record / "METADATA").write_text("Name: apart\nVersion: 1")
    monkeypatch.syspath_prepend(tmp_path)
    assert tried(importlib.import_module("apart").seven) == 7
