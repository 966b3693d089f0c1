"""A worker is killed, and `kahn set` changes a map while the job replays it from an older snapshot. One reader of the map is ahead
of it, and ends during the replay. Right: the sink holds what `kahn reference --changes` gives for the logged position."""

import json
import sys
import time

from _history import Cluster, until

BURST, READ = 4, 48


def network(spacing):
    """`scale` gets 4 of every `spacing` numbers. `early` hashes its first 48 tokens with those of a second stream, and ends with
    that. The sink gets those hashes first, and then all of the map's tokens, which wait meanwhile."""
    processes = {
        "numbers": {"kind": "count", "tokens": (READ // BURST + 2) * spacing},
        "rare": {"kind": "filter", "modulus": spacing, "high": BURST},
        "scale": {"kind": "map", "mul": 1, "size": "1MiB"},
        "split": {"kind": "fork"},
        "others": {"kind": "count", "tokens": READ // BURST * spacing * 3 // 2},
        "first": {"kind": "filter", "modulus": 2**62, "high": READ},
        "early": {"kind": "zip"},
        "both": {"kind": "gather", "counts": [READ + 1, 1]},
        "short": {"kind": "map"},
        "out": {"kind": "sink"},
    }
    links = "numbers>rare rare>scale scale>split others>first first>early.0 split.0>early.1 early>both.0 split.1>both.1 both>short short>out"
    channels = [dict(zip(("from", "to"), link.split(">"))) for link in links.split()]
    return {
        "name": "job",
        "processes": {name: {**spec, "group": "all"} for name, spec in processes.items()},
        "channels": channels,
    }


def trial(spacing, kills):
    """Returns how many tokens differ, or None if the early reader had ended too soon."""
    with Cluster() as cluster:
        for _ in range(2):
            cluster.worker(memory="512MiB")
        cluster.submit(network(spacing), "--no-balancing")
        until(lambda: cluster.saved("job") >= 8 * READ, "the hashes", 60)
        workers = json.loads(cluster.kahn("workers", "--json").stdout)["workers"]
        time.sleep(1.5)  # for a checkpoint
        if cluster.saved("job") > 8 * READ:
            return None
        if kills:
            cluster.workers[next(worker["address"] for worker in workers if worker["jobs"])].kill()
        said = cluster.kahn("set", "job", "scale", "mul=3", timeout=100, text=True).stdout.strip()
        assert cluster.kahn("wait", "job", timeout=100).returncode == 0
        with open(f"{cluster.folder}/status.json", "w") as file:
            json.dump(cluster.status("job"), file)
        files = [f"{cluster.folder}/{name}" for name in ("job.json", "right", "status.json")]
        assert (
            cluster.kahn("reference", files[0], files[1], "--changes", files[2], timeout=100).returncode == 0
        )
        saved, right = cluster.kahn("cat", "job", "out").stdout, open(f"{files[1]}/out.bin", "rb").read()
        wrong = [
            at // 8
            for at in range(0, max(len(saved), len(right)), 8)
            if saved[at : at + 8] != right[at : at + 8]
        ]
        print(
            f"{'killed' if kills else 'no fault'}: {said}; the job finished; tokens that differ from the reference: {wrong}"
        )
        return len(wrong)


def long_enough(kills):
    for spacing in (12_000_000, 24_000_000, 48_000_000):
        if (wrong := trial(spacing, kills)) is not None:
            return wrong
    raise AssertionError("this machine is too fast for the job")


assert long_enough(kills=False) == 0, "the control is wrong too"
wrong = long_enough(kills=True)
print(
    f"WRONG: {wrong} saved tokens were made with the old setting after the logged position"
    if wrong
    else "RIGHT: the output is the reference's"
)
sys.exit(wrong > 0)
