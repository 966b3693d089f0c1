"""A job numbers its live input: it joins each token to one of an endless `count`. It is behind its input when it is stopped.
Right: all input that was acknowledged before the stop is used, or `stop` does not exit 0."""

from pathlib import Path

from _changes import Cluster, conclude, network

TOKENS = 4_000_000


def trial(**more):
    processes = {
        "src": {"kind": "live"},
        "serial": {"kind": "count"},
        "pair": {"kind": "zip"},
        "out": {"kind": "sink"},
    }
    with Cluster(0) as cluster:
        cluster.submit(
            network("job", processes, ["src>pair.0", "serial>pair.1", "pair>out"], capacity="1KiB", **more)
        )
        cluster.run("feed", "job", "src", "--keep-open", input=bytes(8 * TOKENS))
        cluster.start_worker()
        cluster.until(lambda: cluster.saved("job", "out"))
        stop = cluster.run("stop", "job", check=False)
        used = cluster.saved("job", "out") // 8
        cluster.run("export", "job", "input", "--input")
        kept = Path(cluster.path("input/src.bin")).stat().st_size // 8
    story = f"stop exits {stop.returncode}; of {TOKENS} acknowledged tokens, {used} are used and {kept} are left in the journal"
    print(more, story, stop.text)
    return [story] if stop.returncode == 0 and used < TOKENS else []


assert not trial(lockstep=True), "the control went wrong"
conclude(trial(), "no acknowledged input was left unused in silence")
