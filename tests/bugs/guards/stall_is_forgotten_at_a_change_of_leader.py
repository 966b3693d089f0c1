"""Two sinks wait on quiet feeds, a leader that runs none of the job is killed, and then only the first feed goes on.
Right: the job is still `stalled`, since the second sink still waits. The control kills nobody."""

import subprocess
import time

from _guards import Cluster, conclude


def feed(feeders, seconds):
    for _ in range(5 * seconds):
        for feeder in feeders:
            feeder.stdin.write(bytes(8))
            feeder.stdin.flush()
        time.sleep(0.2)


def trial(kills_leader):
    with Cluster() as c:
        for _ in range(3):
            c.worker()
        c.watch()
        live, sink = {"kind": "live", "size": 8}, {"kind": "sink"}
        c.submit(
            "night",
            {"a": live, "b": live, "out_a": sink, "out_b": sink},
            [("a", "out_a"), ("b", "out_b")],
            "--workers",
            1,
        )
        a, b = (c.spawn("feed", "night", source, stdin=subprocess.PIPE) for source in "ab")
        feed([a, b], 3)
        feed([b], 3)
        time.sleep(8)
        before = c.status("night")
        assert before["verdict"]["health"] == "stalled" and c.leader() not in before["workers"]
        if kills_leader:
            c.workers[c.leader()].kill()
        time.sleep(5)
        feed([a], 20)
        status = c.status("night")
        verdicts = status["verdict"]["health"], c.metric_verdict("night")
        why = c.kahn("why", "night", "out_b").out.splitlines()[-1]
        print(
            f"leader killed: {kills_leader}; status and metrics: {verdicts}; stall: {status['stall']}; why: {why}"
        )
        return verdicts


assert trial(False) == ("stalled", "stalled")
verdicts = trial(True)
conclude(
    verdicts != ("stalled", "stalled"),
    f"a sink has waited for over 30 s, and status and metrics say {verdicts}",
    "a stall that lasts is shown after a change of leader",
)
