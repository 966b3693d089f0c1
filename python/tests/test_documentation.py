import re
from pathlib import Path

PAGE = Path(__file__).resolve().parents[2] / "docs/python.md"


def test_the_examples_print_what_they_say(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    examples = re.findall(r"```python\n(.*?)```", PAGE.read_text(), re.DOTALL)
    assert examples
    for example in examples:
        exec(example, {})  # noqa: S102
        printed = capsys.readouterr().out.splitlines()
        assert set(re.findall(r"^ *print.*# (.*)", example, re.MULTILINE)) <= set(printed)
