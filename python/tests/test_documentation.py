import re
from pathlib import Path

import pytest

DOCS = Path(__file__).resolve().parents[2] / "docs"


@pytest.mark.parametrize("page", ["../README.md", "python.md", "python-stages.md"])
def test_the_examples_print_what_they_say(page, tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    examples = re.findall(r"```python\n(.*?)```", (DOCS / page).read_text(), re.DOTALL)
    assert examples
    for example in examples:
        exec(example, {})  # noqa: S102
        printed = capsys.readouterr().out.splitlines()
        assert set(re.findall(r"^ *print.*# (.*)", example, re.MULTILINE)) <= set(printed)
