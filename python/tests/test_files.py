"""Files and commands on real workers."""

import os
import re
import tomllib
from pathlib import Path

import pytest
from conftest import wait_until

import kahn

PAGE = Path(__file__).resolve().parents[2] / "docs/files.md"


def test_the_example_writes_each_line_once_though_workers_are_killed(
    empty, start_worker, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    lines = [f"{number} GET / {500 if number % 3 else 200} 0\n" for number in range(300_000)]
    Path("server.log").write_text("".join(lines), newline="\r\n")
    document = tomllib.loads(re.findall(r"```toml\n(.*?)```", PAGE.read_text(), re.DOTALL)[0])
    document["processes"]["log"]["lines"] = 300
    job, errors = empty.submit(kahn.Network.from_document(document)), Path("errors.log")
    with open("server.log", "a") as log:
        log.write("too late 500 0\n")
    wanted, inodes = "".join(line for line in lines if " 500 " in line), set()
    for share in [0.02, 0.5]:
        worker = start_worker("--allow-programs")
        wait_until(lambda: errors.exists() and errors.stat().st_size > share * len(wanted))  # noqa: B023
        worker.kill()
        assert wanted.startswith(errors.read_text())
        inodes.add(os.stat(errors).st_ino)
    start_worker("--allow-programs")
    job.wait(60)
    assert errors.read_text() == wanted and inodes == {os.stat(errors).st_ino}


def test_local_workers_of_a_bucket_run_programs_only_if_asked(bucket):
    cluster, network = kahn.Cluster(bucket), kahn.Network("program")
    stage = network.add("copy", "command", command=["cat"])
    network.chain(network.add("in", "count", tokens=1), stage, network.add("out", "sink"))
    with cluster.local_workers(1):
        job = cluster.submit(network)
        wait_until(lambda: "--allow-programs" in (job.status().cause or ""))
    with cluster.local_workers(1, allow_programs=True):
        job.wait(60)
    assert len(job.read("out")) == 8


@pytest.mark.parametrize(("path", "verb"), [("./in", "reads"), ("here/in", "reads"), ("here/out", "writes")])
def test_no_process_writes_the_file_of_another(empty, tmp_path, monkeypatch, path, verb):
    monkeypatch.chdir(tmp_path)
    Path("in").write_text("kept\n")
    Path("here").symlink_to(".")
    network = kahn.Network("files")
    network.chain(network.add("in", "read_lines", path="in"), network.add("out", "write_file", path="out"))
    other = network.add("other", "write_file", path=path, replace=True)
    network.chain(network.add("numbers", "count", tokens=1), other)
    with pytest.raises(kahn.BadInput, match=f"it {verb} .* a file of its own"):
        empty.run(network)
    assert Path("in").read_text() == "kept\n"


def test_a_changed_file_fails_the_job(empty, start_worker, tmp_path):
    (tmp_path / "records").write_bytes(bytes(64))
    network = kahn.Network("records")
    network.chain(
        network.add("in", "read_records", path=tmp_path / "records", size=8), network.add("out", "sink")
    )
    job = empty.submit(network)
    (tmp_path / "records").write_bytes(b"x" * 64)
    start_worker("--allow-programs")
    wait_until(lambda: job.status().state == "failed")
    assert "is not the file that the job was submitted with" in job.status().cause


def test_a_changed_program_fails_the_job(empty, start_worker, tmp_path):
    program = tmp_path / "program"
    program.write_text("#!/bin/sh\ncat\n")
    program.chmod(0o755)
    network = kahn.Network("program")
    stage = network.add("copy", "command", command=[program])
    network.chain(network.add("in", "count", tokens=1), stage, network.add("out", "sink"))
    job = empty.submit(network)
    program.write_text("#!/bin/sh\ntac\n")
    start_worker("--allow-programs")
    wait_until(lambda: job.status().state == "failed")
    assert "is not the program that the job was submitted with" in job.status().cause
