"""`kahn drain` takes out workers that hold an antenna's samples: (a) one of only three, in a night; (b) the three old listeners of an
antenna that was just mapped to others, while a cancelled night keeps its samples.
Right: `drain` exits 1, or returns only once the job can do without that worker."""

import time

from _live import Cluster, comes_true, verdict

SECONDS = 30


def begin(cluster):
    antennas = cluster.antennas(cluster.map({0: [0, 1, 2]}))
    antennas.routes = {0: cluster.ports}
    time.sleep(2)
    start = int(time.time()) + 1
    cluster.submit("night", [0], start, SECONDS)
    assert comes_true(lambda: cluster.saved_seconds("night") >= 1, 30)
    return start


def drain(cluster, number):
    return cluster.kahn("drain", f"127.0.0.1:{cluster.ports[number]}", check=False, timeout=120).returncode


def one_holder(workers):
    with Cluster(workers) as cluster:
        begin(cluster)
        code = drain(cluster, 0)
        goes_on = comes_true(lambda: cluster.saved_seconds("night") >= 8, 15)
        story = f"with {workers} workers, drain exits {code}, and then: {cluster.status('night')['verdict']}"
    print(story)
    return None if goes_on else story


def old_listeners(pause):
    with Cluster(6) as cluster:
        start = begin(cluster)
        cluster.kahn("cancel", "night")
        time.sleep(8)
        cluster.map({0: [3, 4, 5]})
        time.sleep(pause)
        codes = [drain(cluster, number) for number in range(3)]
        cluster.submit("night", [0], start, SECONDS)
        goes_on = comes_true(lambda: cluster.saved_seconds("night") >= 12, 15)
        story = f"{pause} s after the new map, the drains exit {codes}, and then: {cluster.status('night')['cause']}"
    print(story)
    return None if goes_on else story


assert not one_holder(4) and not old_listeners(12), "a control went wrong"
verdict(
    "; ".join(filter(None, [one_holder(3), old_listeners(0)])), "no drain left the night without its samples"
)
