"""A mend removes a slow branch from a fork, so the branch that stays must take its port's number.
Right: the mend is refused, or the sink that stays has every number once."""

from _changes import Cluster, conclude, jumps, network, values


def job(slow_port):
    processes = {
        "src": {"kind": "count", "tokens": 3000, "rate": 500},
        "split": {"kind": "fork"},
        "out": {"kind": "sink"},
    }
    if slow_port is None:
        return network("job", processes, ["src>split", "split.0>out"])
    processes |= {
        "tick": {"kind": "count", "tokens": 300, "rate": 50},
        "slow": {"kind": "zip"},
        "tap": {"kind": "sink"},
    }
    channels = [
        "src>split",
        f"split.{slow_port}>slow.0",
        "tick>slow.1",
        "slow>tap",
        f"split.{1 - slow_port}>out",
    ]
    return network("job", processes, channels)


def trial(slow_port):
    with Cluster(2) as cluster:
        cluster.submit(job(slow_port))
        cluster.until(lambda: cluster.saved("job", "out") > 8000)
        mend = cluster.submit(job(None), "--mend", check=False)
        cluster.run("wait", "job")
        out = values(cluster.cat("job", "out"))
        story = f"slow branch on port {slow_port}: mend exit {mend.returncode}, {len(out)} of 3000 values, jumps {jumps(out)}"
        print(story)
        return [] if list(out) == list(range(3000)) else [story]


assert not trial(1), "the control, which removes the last port, went wrong"
conclude(trial(0), "the sink that stays has every number once")
