"""The remedy in a recording's refusal works as it is pasted, wherever the recording is named."""

import re
import shlex
import subprocess
import tomllib

import numpy as np
import pytest

import kahn
from kahn.radio import observation_network

FRAMES, WRONG = 700, range(300, 340)
CODES = np.random.default_rng(1).integers(100, 156, (FRAMES, 8000), "u1")
NAME = "it's: 1/antenna_0.vdif"
SOURCE = f'kind = "recording", path = "{NAME}"'


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    """Beside a file that states no rate, and whose clock is fast for a while."""
    monkeypatch.chdir(tmp_path)
    stamps, headers = np.arange(FRAMES), np.zeros((FRAMES, 8), "<u4")
    stamps[WRONG] += 20
    headers[:, 0], headers[:, 1] = 1000 + stamps // 625, 48 << 24 | stamps % 625
    headers[:, 2:4] = [1 << 29 | 8032 // 8, 1 << 31 | 7 << 26 | 0x4142]
    (tmp_path / NAME).parent.mkdir()
    np.hstack([headers.view("u1"), CODES]).tofile(NAME)
    return kahn.Cluster(tmp_path / "kahn-store")


def run(cluster, code, words):
    """Gives all that the command has quoted."""
    command = [cluster.binary.path, *shlex.split(words)]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == code, done.stderr
    return re.findall("`(.*?)`", done.stderr)


def first(quoted, start):
    return next(text for text in quoted if text.startswith(start))


def test_a_network_file(cluster, tmp_path):
    def write(*parameters):
        (tmp_path / "play.toml").write_text(
            f'name = "play"\nchannels = [{{ from = "file", to = "out" }}]\n'
            f'processes = {{ file = {{ {", ".join([SOURCE, *parameters])} }}, out = {{ kind = "sink" }} }}'
        )

    write()
    write(rate := first(run(cluster, 2, "check play.toml"), "sample_rate ="))
    write(rate, first(run(cluster, 2, "submit play.toml"), "leave_out ="))
    run(cluster, 0, "run play.toml --workers 1")
    expected = CODES ^ 128
    expected[WRONG] = 0
    assert np.array_equal(cluster.job("play").read("out")[: expected.size], expected.ravel())


def test_the_command_line(cluster):
    observe = """observe --input "it's: 1" --centre-frequency 60e6 --workers 1"""
    assert "sample_rate" in run(cluster, 2, observe)
    observe += " --sample-rate 2.5e6 "
    run(cluster, 2, observe + "--leave-out elsewhere.vdif:1-2")
    run(cluster, 2, observe + "--leave-out 1-2")
    run(cluster, 0, observe + first(run(cluster, 2, observe), "--leave-out"))


def test_an_array_file_and_python(cluster, tmp_path):
    def plan(*parameters, **flags):
        (tmp_path / "array.toml").write_text(
            "latitude = 1\nlongitude = 2\nsample_rate = 2.5e6\ncentre_frequency = 60e6\nbeams = [{ ra = 1, dec = 2 }]\n"
            f"antennas = [{{ position = [0, 0, 0], input = {{ {', '.join([SOURCE, *parameters])} }} }}]"
        )
        observation_network(cluster, array="array.toml", **flags).save("night.json")
        return (tmp_path / "night.json").read_text()

    with pytest.raises(kahn.BadInput, match=f"frame {WRONG.stop} at byte {WRONG.stop * 8032}") as refusal:
        plan()
    quoted = re.findall("`(.*?)`", str(refusal.value))
    remedy, (_, option) = first(quoted, "leave_out ="), shlex.split(first(quoted, "--leave-out"))
    assert tomllib.loads(remedy) == {"leave_out": [[WRONG.start * 8032, WRONG.stop * 8032]]}
    assert plan(remedy, "reordered = true") == plan(leave_out=option, reordered=[NAME, NAME]) != plan(remedy)
