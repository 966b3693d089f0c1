"""A mend puts a stage that changes nothing in front of a channel that has `initial` tokens: a delay, and a feedback loop.
Both networks mean the same. Right: the mend is refused, or the sink holds what `kahn reference` gives for either."""

from _changes import Cluster, conclude, jumps, network, values

SOURCE = {"kind": "count", "start": 10, "tokens": 4000, "rate": 1000}
NOTHING = {"kind": "add", "amount": 0}


def link(writer, reader, initial, place):
    """The initial tokens are just before the reader, or in the control just after the writer."""
    keys = {"initial": initial}
    if place is None:
        return {}, [(f"{writer}>{reader}", keys)]
    first, second = ({}, keys) if place == "reader" else (keys, {})
    return {"new": NOTHING}, [(f"{writer}>new", first), (f"new>{reader}", second)]


def delay(place):
    more, channels = link("src", "out", [7, 8, 9], place)
    return network("job", {"src": SOURCE, "out": {"kind": "sink"}, **more}, channels)


def loop(place):
    more, channels = link("split.0", "sum.1", [0], place)
    processes = {
        "src": SOURCE,
        "sum": {"kind": "zip"},
        "split": {"kind": "fork"},
        "out": {"kind": "sink"},
        **more,
    }
    return network("job", processes, ["src>sum.0", "sum>split", "split.1>out", *channels])


def trial(shape, place):
    with Cluster(2) as cluster:
        meanings = []
        for one in (None, place):
            cluster.run("reference", cluster.write(shape(one)), cluster.path("right"))
            with open(cluster.path("right", "out.bin"), "rb") as file:
                meanings.append(file.read())
        assert meanings[0] == meanings[1]
        cluster.submit(shape(None))
        cluster.until(lambda: cluster.saved("job", "out") > 4000)
        mend = cluster.submit(shape(place), "--mend", check=False)
        cluster.run("wait", "job")
        got, right = values(cluster.cat("job", "out")), values(meanings[0])
        wrong = sum(a != b for a, b in zip(got, right))
        story = f"{shape.__name__}: mend exit {mend.returncode}, {len(got)} values for {len(right)}, {wrong} differ"
        story += f", jumps {jumps(got)}" if shape is delay else ""
        print(f"initial tokens by the {place}; {story}")
        return [story] if wrong or len(got) != len(right) else []


assert not trial(delay, "writer") + trial(loop, "writer"), "the control went wrong"
conclude(trial(delay, "reader") + trial(loop, "reader"), "the output is that of both networks")
