"""A mend adds a branch to a fork, or a stage to a chain, and `set` then changes the new process.
Right: it changes at the token of its stream that the position names, as docs/changes.md says."""

from _changes import Cluster, conclude, network, values

MARK = 10**9
SOURCE = {"src": {"kind": "count", "rate": 1000}, "split": {"kind": "fork"}, "out": {"kind": "sink"}}
OLD = network("job", SOURCE, ["src>split", "split.0>out"])
ADDED = {**SOURCE, "new": {"kind": "add", "amount": 0}}
NEW = {
    "out": network("job", ADDED, ["src>split", "split.0>new", "new>out"]),
    "tap": network(
        "job", {**ADDED, "tap": {"kind": "sink"}}, ["src>split", "split.0>out", "split.1>new", "new>tap"]
    ),
}

faults = []
for sink, new in NEW.items():
    with Cluster(2) as cluster:
        cluster.submit(OLD)
        cluster.until(lambda: cluster.saved("job", "out") > 8000)
        cluster.submit(new, "--mend")
        cluster.run("set", "job", "new", f"amount={MARK}")
        cluster.until(lambda sink=sink: (values(cluster.cat("job", sink)) >= MARK).any())
        out, (change,) = values(cluster.cat("job", sink)), cluster.status("job")["changes"]
    first = int(out[out >= MARK][0]) - MARK
    print(f"{sink}: the position is {change['at']}, and the first token that has changed is {first}")
    faults += [f"the change at {change['at']} was made at token {first}"] * (first != change["at"])
conclude(faults, "each change was made at its position")
