import subprocess
import sys
import tomllib

import numpy as np
import pytest

import kahn


def counting(name="counting", **parameters):
    network = kahn.Network(name)
    network.chain(network.add("numbers", "count", **parameters), network.add("out", "sink"))
    return network


def echo():
    network = kahn.Network("echo")
    network.chain(network.add("input", "live"), network.add("more", "add"), network.add("out", "sink"))
    return network


def test_a_sink_reads_whole_by_range_and_as_a_stream(cluster):
    job = cluster.submit(counting(tokens=np.int64(300_000), step=3))
    assert job.wait().sinks["out"].ended
    expected = np.arange(300_000) * 3
    assert np.array_equal(job.read("out", "<u8"), expected)
    assert np.array_equal(job.read("out", "<u8", -7, -2), expected[-7:-2])
    assert np.array_equal(job.read("out", ("<u8", 3), 5, 9), expected.reshape(-1, 3)[5:9])
    assert job.read("out", "<u8", 400_000).shape == (0,)
    chunks = list(job.stream("out", "<u8", 10, 260, rows=100))
    assert [len(chunk) for chunk in chunks] == [100, 100, 50]
    assert np.array_equal(np.concatenate(chunks), expected[10:260])
    assert next(job.stream("out", "<u8", np.uint16(10_000), rows=1)) == expected[10_000]
    assert np.array_equal(np.concatenate(list(job.stream("out", ("<u8", 3)))).ravel(), expected)
    for reading in (job.read, lambda *arguments: list(job.stream(*arguments))):
        with pytest.raises(kahn.BadInput, match="8 bytes into a row of 56"):
            reading("out", ("<u8", 7))
        with pytest.raises(kahn.BadInput, match="no sink `ut`.*out"):
            reading("ut")
    with pytest.raises(kahn.KahnError, match="has not saved"):
        job.read_into("out", np.empty(2, "<u8"), 299_999 * 8)


def test_events_tell_of_the_queue_that_grew(cluster):
    network = kahn.Network("lagged", capacity=64)
    network.chain(network.add("numbers", "count", tokens=1000), network.add("split", "fork"))
    network.chain("split.0", network.add("pair", "zip"), network.add("out", "sink"))
    network.chain("split.1", network.add("later", "slice", skip=100, group="far"), "pair.1")
    job = cluster.submit(network, workers=2)
    grown = {event["channel"] for event in job.events(follow=True) if event["event"] == "grow"}
    assert "split.0->pair.0" in grown
    assert len(job.read("out", "<u8")) == 900
    assert len(cluster.workers()) == 2


def test_a_deadlock_is_raised_with_its_cycle(tmp_path):
    text = """
    name = "stuck"
    processes = { pair = { kind = "add" }, split = { kind = "fork" }, out = { kind = "sink" } }
    channels = [{ from = "pair", to = "split" }, { from = "split.0", to = "out" }, { from = "split.1", to = "pair" }]
    """
    with pytest.raises(kahn.JobStopped, match="pair") as stopped:
        kahn.Cluster(tmp_path).run(kahn.Network.from_document(tomllib.loads(text)), workers=1)
    assert stopped.value.status.state == "deadlocked"


def test_an_endless_job_is_followed_cancelled_and_removed(cluster):
    job = cluster.submit(counting("-odd", rate=100))
    assert next(job.stream("out", "<u8", rows=5, follow=True)).tolist() == [0, 1, 2, 3, 4]
    with pytest.raises(TimeoutError):
        job.wait(0.2)
    job.cancel()
    with pytest.raises(kahn.JobStopped):
        job.wait()
    assert [(status.name, status.state) for status in cluster.jobs()] == [("-odd", "cancelled")]
    job.remove()
    assert cluster.jobs() == []


def test_refusals_carry_the_cause(tmp_path):
    cluster = kahn.Cluster(tmp_path)
    with pytest.raises(kahn.BadInput, match="did you mean `tokens`"):
        cluster.check(counting(tokns=3))
    with pytest.raises(kahn.BadInput, match="already has a process"):
        counting().add("out", "sink")
    with pytest.raises(kahn.BadInput, match="memory"), cluster.local_workers(1, memory="lots"):
        pytest.fail("the worker should have been refused")
    with pytest.raises(kahn.KahnError, match="set KAHN"):
        kahn.Cluster(binary=tmp_path / "absent")
    job = cluster.submit(echo())
    with pytest.raises(kahn.BadInput, match="no live source `inpt`"):
        job.feed("inpt")
    with pytest.raises(kahn.BadInput, match="800"):
        job.feed("input", offset=800)


def test_fed_samples_are_acknowledged_and_come_out_as_they_go_in(cluster):
    job, samples = cluster.submit(echo()), np.arange(600_000, dtype="<u8")[::2]
    output = job.stream("out", "<u8", follow=True)
    with job.feed("input") as feeder:
        assert feeder.write(samples[:1]) == 8
        assert feeder.flush() == 8
        assert next(output).tolist() == [1]
        feeder.write(samples[1:])
    assert feeder.durable == samples.nbytes
    assert np.array_equal(np.concatenate(list(output)), samples[1:] + 1)
    job.wait()


@pytest.mark.parametrize("death", ["raise RuntimeError", "os._exit(1)"])
def test_a_producer_that_dies_leaves_the_stream_open_for_the_next(cluster, death):
    job, samples = cluster.submit(echo()), np.arange(100, dtype="<u8")
    producer = f"""
import os, sys, kahn, numpy
with kahn.Cluster(sys.argv[1]).job("echo").feed("input") as feeder:
    feeder.write(numpy.arange(40, dtype="<u8"))
    feeder.flush()
    {death}
"""
    assert subprocess.run([sys.executable, "-c", producer, cluster.store], check=False).returncode == 1
    assert job.fed_bytes("input") == 320
    with job.feed("input", offset=160) as feeder:
        feeder.write(samples[20:].tobytes())
    job.wait()
    assert np.array_equal(job.read("out", "<u8"), samples + 1)
    with pytest.raises(kahn.BadInput), job.feed("input", offset=800) as feeder:
        feeder.write(np.zeros(1 << 20))


def test_a_stopped_job_still_tells_how_much_it_was_fed(cluster):
    network = echo()
    network.document["lockstep"] = True
    network.chain(network.add("other", "live"), network.add("copy", "sink"))
    job = cluster.submit(network)
    for source, length in [("input", 80), ("other", 16)]:
        with job.feed(source, keep_open=True) as feeder:
            feeder.write(b"x" * length)
    next(job.stream("out", follow=True))
    job.stop(fill_gaps=True)
    assert job.read("copy").tobytes() == b"x" * 16 + bytes(64)
    assert [job.fed_bytes(source) for source in ["input", "other"]] == [80, 80]
    with pytest.raises(kahn.BadInput, match="no live source `inpt`"):
        job.fed_bytes("inpt")


def test_a_setting_may_be_a_numpy_number(empty):
    network = kahn.Network("scaled")
    network.chain(
        network.add("numbers", "count", tokens=4), network.add("scale", "map"), network.add("out", "sink")
    )
    job = empty.submit(network)
    job.set("scale", mul=np.int64(3))
    with empty.local_workers(1):
        job.wait()
    assert job.read("out", "<u8").tolist() == [0, 3, 6, 9]
