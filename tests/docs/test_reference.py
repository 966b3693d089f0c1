"""The manual's reference agrees with the binary."""

import re
import subprocess

import pytest

from reference import GENERATED, KAHN, PAGES, REPOSITORY, kahn, renewed


@pytest.mark.parametrize("path", PAGES, ids=lambda path: path.name)
def test_the_generated_pages_are_current(path):
    page = path.read_text("utf-8")
    emptied = GENERATED.sub(r"\1\3", page)
    assert emptied != page
    assert renewed(emptied) == page, f"{path.name} is stale: run `python tests/docs/reference.py`"


@pytest.mark.parametrize("table", ["%s", "antennas = [{ %s }]", "search = { %s }", "flagging = { %s }"])
def test_every_key_of_an_array_file_is_documented(table, tmp_path):
    """Array files have no schema, but the refusal of an unknown key lists the known ones."""
    array = tmp_path / "array.toml"
    array.write_text(table % "unknown = 1")
    done = subprocess.run(
        [KAHN, "observe", "--print", "--array", array], capture_output=True, text=True, check=False
    )
    known = done.stderr.split("expected")[1].replace("center", "centre").replace("polariz", "polaris")
    keys = set(re.findall(r"`(\w+)`", known))
    documented = set(re.findall(r"[`.](\w+)`", (REPOSITORY / "docs/arrays.md").read_text("utf-8")))
    assert keys and keys <= documented


def test_help_gives_no_default_that_recordings_lack():
    said = " ".join(kahn("observe", "--help").split())
    assert "with no recordings 2.5e6]" in said and "for a simulated array 150e6]" in said
