"""A deadlock's backlog grows into memory that is reserved for large tokens, and then those tokens come. Right: the job finishes, or is
`out_of_memory` with the cycle whose queue took the memory, as it is when the backlog alone is too large."""

from _known import *


def trial(megabytes):
    blocks, wide = megabytes * 16, range(4)
    processes = {
        "blocks": {"kind": "count", "tokens": blocks, "size": 65536},
        "split": {"kind": "fork"},
        "last": {"kind": "slice", "skip": blocks - 1},
        "spread": {"kind": "fork"},
        **{f"large{n}": {"kind": "map", "size": 32 << 20} for n in wide},
        "sum": {"kind": "zip"},
        "clock": {"kind": "count", "tokens": 9, "rate": 1},
        "later": {"kind": "slice", "skip": 8},
        "join": {"kind": "gather"},
        "hash": {"kind": "zip"},
        "out": {"kind": "sink"},
    }
    channels = [
        ("blocks", "split"),
        ("split", "last"),
        ("last", "spread"),
        ("sum", "join"),
        ("split.1", "join.1"),
        ("join", "hash"),
        ("hash", "out"),
    ]
    # The first large token comes once the backlog is whole, and the others then wait together for the clock.
    channels += [
        pair for n in wide for pair in ((f"spread.{n}", f"large{n}"), (f"large{n}", f"sum.{n and n + 1}"))
    ]
    channels += [("clock", "later"), ("later", "sum.1")]
    with Site() as site:
        store = site.dir / "store"
        site.workers(store, 1)
        site.kahn(store, "submit", site.network("j", processes, channels), "--workers", 1)
        done = site.kahn(store, "wait", "j", check=False, env={"KAHN_LOG": "warn"})
        status = site.status(store, "j")
        cycles = [e["cycle"] for e in events(site, store, "j") if e["event"] == "out_of_memory"]
        print(
            f"a backlog of {megabytes} MiB: {status['state']}, cycles {cycles}; `wait` exits {done.returncode}: {done.said[-130:]!r}"
        )
        return status["state"], any(cycles)


assert trial(1000) == ("out_of_memory", True), "the control has no cycle either"
found = {megabytes: trial(megabytes) for megabytes in (200, 350, 360, 370, 380)}
bare = [megabytes for megabytes, (state, has_cycle) in found.items() if state != "finished" and not has_cycle]
verdict(
    bare and f"stopped with no cycle at backlogs of {bare} MiB",
    "each finished, or was reported with its cycle",
)
