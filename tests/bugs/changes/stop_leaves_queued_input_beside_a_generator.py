"""A job joins its live input to a paced `count`, and what comes of that to another. The live source has read all that was fed, which
waits in a queue, when the job is stopped. Right: all of it is used."""

from _changes import Cluster, conclude, network

TOKENS = 400


def trial(first_rate, second_rate):
    processes = {
        "src": {"kind": "live"},
        "first": {"kind": "count", "rate": first_rate},
        "second": {"kind": "count", "rate": second_rate},
        "pair": {"kind": "zip"},
        "pass": {"kind": "add"},
        "again": {"kind": "zip"},
        "out": {"kind": "sink"},
    }
    channels = ["src>pair.0", "first>pair.1", "pair>pass", "pass>again.0", "second>again.1", "again>out"]
    with Cluster(0) as cluster:
        cluster.submit(network("job", processes, channels, capacity="64KiB"))
        cluster.run("feed", "job", "src", "--keep-open", input=bytes(8 * TOKENS))
        cluster.start_worker()
        cluster.until(lambda: cluster.saved("job", "out"))
        stop = cluster.run("stop", "job", check=False)
        used = cluster.saved("job", "out") // 8
    story = f"stop exits {stop.returncode}, and {used} of {TOKENS} acknowledged tokens are used"
    print(first_rate, second_rate, story, stop.text)
    return [story] if stop.returncode or used != TOKENS else []


conclude(trial(50, 100_000) + trial(100_000, 50), "all acknowledged input was used")
