"""`set` on a process whose input a mend has renumbered, and on a lockstep stage to which a mend has added a process.
Right: the change is made at the process's next firing or so, and so reaches the last of its tokens."""

import time

from _changes import Cluster, conclude, network, values

MARK = 1_000_000


def repeated(times):
    processes = {
        "src": {"kind": "count", "rate": 500, "tokens": 5000},
        "scale_1": {"kind": "map"},
        "out_1": {"kind": "sink"},
    }
    if times:
        processes["again"] = {"kind": "repeat", "times": times}
    return network(
        "job", processes, ["scale_1>out_1"] + (["src>again", "again>scale_1"] if times else ["src>scale_1"])
    )


def branches(count):
    processes, channels = (
        {"src": {"kind": "count", "rate": 500, "tokens": 5000}, "split": {"kind": "fork"}},
        ["src>split"],
    )
    for n in range(count):
        processes |= {f"scale_{n}": {"kind": "map"}, f"out_{n}": {"kind": "sink"}}
        channels += [f"split.{n}>scale_{n}", f"scale_{n}>out_{n}"]
    return network("job", processes, channels, lockstep=True)


def trial(what, old, new, seconds):
    with Cluster(2) as cluster:
        cluster.submit(old)
        cluster.until(lambda: any(sink["saved_bytes"] for sink in cluster.status("job")["sinks"].values()))
        time.sleep(seconds)
        if all(cluster.submit(new, "--mend", check=False).returncode for _ in range(10)):
            return []
        said = cluster.run("set", "job", "scale_*", f"add={MARK}", check=False)
        at = cluster.saved("job", "out_1") // 8
        cluster.run("wait", "job")
        after = values(cluster.cat("job", "out_1"))[at:]
        story = f"{what}: set says {said.stdout.decode().strip()!r}, and {(after >= MARK).sum()} of the next {len(after)} tokens get it"
        print(story)
        return [story] if said.returncode == 0 and len(after) > 500 and after[-1] < MARK else []


assert not trial("a mend that renumbers nothing", repeated(1), repeated(0), 2), "the control went wrong"
faults = trial("a `repeat` removed", repeated(100), repeated(0), 2) + trial(
    "a branch added", branches(1), branches(2), 5.5
)
conclude(faults, "the change was made at once")
