"""No command puts a sink's file in place of one that the job reads or writes."""

import subprocess

import pytest

import kahn


def copying(source, target):
    network = kahn.Network("copy")
    network.chain(network.add("in", "read_lines", path=source), network.add("both", "fork"))
    network.connect("both.0", network.add("out", "sink"))
    network.connect("both.1", network.add("written", "write_file", path=target))
    return network


def test_an_input_is_not_replaced(empty, tmp_path):
    (source := tmp_path / "out.bin").write_bytes(b"a\r\n")
    network = copying(source, tmp_path / "copy.txt")
    network.save(tmp_path / "network.json")
    line = [empty.binary.path, "reference", tmp_path / "network.json", tmp_path]
    assert subprocess.run(line, check=False).returncode == 2
    with pytest.raises(kahn.BadInput, match="a file of process `in`"):
        empty.run(network, workers=1, threads=1).export(tmp_path)
    assert source.read_bytes() == b"a\r\n"


@pytest.mark.parametrize("free", [False, True])
def test_a_written_file_outlasts_exports(empty, tmp_path, free):
    (source := tmp_path / "in.txt").write_bytes(b"a\n")
    (results := tmp_path / "results").mkdir()
    job = empty.submit(network := copying(source, results / "written.bin"))
    job.export(results, free=free)
    empty.run(network, workers=1, threads=1).export(results, free=free)
    assert [(results / name).read_bytes() for name in ["written.bin", "out.bin"]] == [b"a\n"] * 2


def test_an_empty_list_of_sinks_frees_none(empty, tmp_path):
    (source := tmp_path / "in.txt").write_bytes(b"a\n")
    job = empty.run(copying(source, tmp_path / "copy.txt"), workers=1, threads=1)
    with pytest.raises(kahn.BadInput, match="no sink is named"):
        job.export(tmp_path / "results", [], free=True)
    assert job.read("out").tobytes() == b"a\n"
