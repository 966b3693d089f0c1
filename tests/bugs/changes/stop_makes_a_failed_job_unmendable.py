"""A stage fails on one token of live input. Somebody runs `kahn stop`, and then the stage is mended.
Right: the acknowledged input gets processed: the mend is taken, or the `stop` is refused."""

from _changes import Cluster, conclude, network

INPUT = b"good001\n" * 5 + b"badbad1\n" + b"good002\n" * 5


def job(script):
    stage = {"kind": "command", "command": ["sh", "-c", script], "size": 64}
    return network(
        "job", {"src": {"kind": "live"}, "stage": stage, "out": {"kind": "sink"}}, ["src>stage", "stage>out"]
    )


def trial(stops_first):
    with Cluster(2, ["--allow-programs"]) as cluster:
        broken = job("read x; test $x != badbad1 && echo $x")
        cluster.submit(broken)
        cluster.run("feed", "job", "src", "--keep-open", input=INPUT)
        assert cluster.run("wait", "job", check=False).returncode == 1
        if stops_first:
            print(cluster.run("stop", "job", check=False).stdout.decode().strip())
        mend = cluster.submit(job("cat"), "--mend", check=False)
        if mend.returncode:
            cluster.submit(broken)
        cluster.run("stop", "job", check=False)
        cluster.run("wait", "job", check=False)
        state, out = cluster.status("job")["state"], cluster.cat("job", "out")
        story = f"mend exit {mend.returncode} {mend.text!r}; the job is {state} with {len(out)} of {len(INPUT)} bytes"
        print(story)
        return [] if out == INPUT else [story]


assert not trial(stops_first=False), "the control, which mends first, went wrong"
conclude(trial(stops_first=True), "the job was mended and finished")
