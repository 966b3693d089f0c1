"""Several `kahn drain` commands at once, as when a rack is retired with a loop in the shell: (a) two of the four workers with a disk,
in a night; (b) all three holders of the samples that a cancelled night keeps, out of six workers, whose machines then go for good.
Each drain counts on the workers that the others are taking away.
Right: some drain exits 1, or waits, so that the night goes on with all of its samples, as when they are run one after another."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _live import FPS, SECOND, Cluster, comes_true, spans, verdict

SECONDS, KEPT = 60, 15


def begin(cluster):
    cluster.antennas(cluster.map({0: [0, 1, 2], 1: [1, 2, 3]}))
    time.sleep(2)
    start = int(time.time()) + 1
    cluster.submit("night", [0, 1], start, SECONDS)
    assert comes_true(lambda: cluster.saved_seconds("night") >= 1, 30)


def drain(cluster, numbers, at_once):
    def one(number):
        address = f"127.0.0.1:{cluster.ports[number]}"
        return cluster.kahn("drain", address, check=False, timeout=100).returncode

    with ThreadPoolExecutor(len(numbers) if at_once else 1) as pool:
        return list(pool.map(one, numbers))


def in_a_night(at_once):
    with Cluster(4) as cluster:
        begin(cluster)
        codes = drain(cluster, [0, 3], at_once)
        time.sleep(2)
        saved = cluster.saved_seconds("night")
        goes_on = comes_true(lambda: cluster.saved_seconds("night") >= saved + 3, 18)
        story = f"in a night, the drains exit {codes}, and then: {cluster.status('night')['verdict']}"
    print("at once:" if at_once else "in turn:", story, flush=True)
    return None if goes_on else story


def kept_samples(at_once):
    with Cluster(6, start=False) as cluster:
        # So the leader and its standby are among those that stay.
        for count, numbers in (3, [3, 4, 5]), (6, [0, 1, 2]):
            cluster.start(*numbers)
            cluster.await_workers(count)
        antennas = cluster.antennas(cluster.map({0: [0, 1, 2], 1: [3, 4, 5]}))
        time.sleep(2)
        start = int(time.time()) + 1
        cluster.submit("night", [0, 1], start, KEPT)
        cluster.kahn("cancel", "night")
        durable = lambda: cluster.status("night")["live_sources"]["antenna_0"]["durable"]
        assert comes_true(lambda: durable() == KEPT * SECOND, 40)
        codes = drain(cluster, [0, 1, 2], at_once)
        cluster.wipe(*(number for number, code in enumerate(codes) if code == 0))
        antennas.routes = cluster.map({0: [3, 4, 5], 1: [3, 4, 5]})
        cluster.submit("night", [0, 1], start, KEPT)
        cluster.reaches("night", "finished", 15)
        count, zeros, wrong = cluster.judge("night", 0, start)
        story = (
            f"{KEPT} s were durable, the drains exit {codes}, and the night then saves {count / FPS} s, "
            f"with zeros at: {spans(zeros)} ({cluster.status('night')['cause']})"
        )
    print("at once:" if at_once else "in turn:", story, flush=True)
    return None if (count, zeros, wrong) == (KEPT * FPS, [], []) else story


with ThreadPoolExecutor(2) as cases:
    run = lambda at_once: list(filter(None, cases.map(lambda it: it(at_once), [in_a_night, kept_samples])))
    if run(at_once=False):
        sys.exit(2)
    verdict("; ".join(run(at_once=True)), "the nights went on with all of their samples")
