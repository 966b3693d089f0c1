"""What a long-lived program does around the package: interrupts, forks, changes of folder, and dying."""

import multiprocessing
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

import kahn

PROGRAM = """
import signal, sys, threading, kahn
signal.signal(signal.SIGINT, lambda *_: None)
workers = kahn.Cluster("store").local_workers(1)
starter = threading.Thread(target=workers.__enter__)
starter.start()
starter.join()
print(flush=True)
sys.stdin.read()
"""


def echo():
    network = kahn.Network("echo")
    network.chain(network.add("input", "live"), network.add("out", "sink"))
    return network


def worker_count(cluster):
    try:
        return len(cluster.workers())
    except kahn.KahnError:
        return 0


def eventually(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def test_workers_outlive_an_interrupt_and_a_thread_but_not_their_program(tmp_path):
    cluster, pipe = kahn.Cluster(tmp_path / "store"), subprocess.PIPE
    settings = os.environ | {"PYTHONPATH": str(Path(kahn.__file__).parents[1])}
    arguments = [sys.executable, "-c", PROGRAM]
    with subprocess.Popen(
        arguments, cwd=tmp_path, env=settings, stdin=pipe, stdout=pipe, process_group=0
    ) as program:
        program.stdout.readline()
        os.killpg(program.pid, signal.SIGINT)
        job = cluster.submit(echo())
        job.feed("input").close()
        job.wait(60)
        program.kill()
        eventually(lambda: worker_count(cluster) == 0)


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_feeder_closes_beside_a_forked_child(tmp_path):
    job = kahn.Cluster(tmp_path).submit(echo())
    child = multiprocessing.get_context("fork").Process(target=time.sleep, args=[60])
    with job.feed("input") as feeder:
        child.start()
        feeder.write(b"12345678")
    assert child.is_alive()
    child.kill()
    assert job.fed_bytes("input") == 8


def test_a_store_stays_where_it_was_named(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("KAHN_STORE", " store\r\n")
    cluster = kahn.Cluster()
    cluster.submit(echo())
    monkeypatch.chdir(tmp_path / "store")
    assert [job.name for job in cluster.jobs()] == ["echo"]


def test_a_wait_that_cannot_end_says_why(tmp_path, caplog):
    job = kahn.Cluster(tmp_path).submit(echo())
    with pytest.raises(TimeoutError, match="no worker"):
        job.wait(8)
    assert "no worker" in caplog.text
