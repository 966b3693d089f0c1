"""A busy job that is neither live nor paced is drained off its worker while a slow checkpoint is under way. Then comes a `set`, and then its new worker is killed.
Right: the sink holds what `kahn reference --changes` gives for the logged position. The controls leave out the drain, or the kill."""

from _leads_store import *

TOKENS, TIMES = 1500, 100


def network(site, size):
    """A loop counts, `scale` makes large tokens of that, and a slow line hashes their values into one word. `size` doesn't change the output."""
    processes = {
        "next": {"kind": "add"},
        "split": {"kind": "fork"},
        "first": {"kind": "slice", "take": TOKENS},
        "scale": {"kind": "map", "size": size},
        "again": {"kind": "repeat", "times": TIMES},
        "work": {"kind": "add", "amount": 0},
        "small": {"kind": "map"},
        "sum": {"kind": "zip", "counts": [TOKENS * TIMES]},
        "out": {"kind": "sink"},
    }
    channels = [
        ("next>split", {"initial": [0]}),
        "split.0>next",
        "split.1>first",
        "first>scale",
        ("scale>again", {"capacity": "12MiB"}),
        "again>work",
        "work>small",
        "small>sum",
        "sum>out",
    ]
    return site.network({name: spec | {"group": "all"} for name, spec in processes.items()}, channels)


def trial(drains, kills):
    with Site() as site:
        site.kahn("submit", network(site, "1MiB"), "--workers", 3)
        workers = [site.worker(memory="256MiB") for _ in range(3)]
        busy = lambda: next(
            (
                worker["address"]
                for worker in json.loads(site.kahn("workers", "--json").stdout)["workers"]
                if worker["jobs"]
            ),
            None,
        )
        first = until(busy, "the job runs")
        if drains:
            site.kahn("drain", first)
        said = site.kahn("set", "job", "scale", "mul=3", check=False).stdout.decode().strip()
        if kills and (now := busy()):
            site.kill(next(worker for worker in workers if f"listens on {now}" in worker.log.read_text()))
        wait = site.kahn("wait", "job", check=False, timeout=100)
        status = site.status()
        saved = site.kahn("cat", "job", "out").stdout

        def is_right():
            (site.dir / "status.json").write_text(json.dumps(status))
            site.kahn("reference", network(site, 8), "right", "--changes", "status.json")
            return saved == (site.dir / "right/out.bin").read_bytes()

        fault = None
        if not is_right():
            change = status["changes"][0]
            logged = change["at"]
            made = next(
                (at for at in range(logged + 1, logged + 300) if change.update(at=at) or is_right()),
                "an unknown token",
            )
            fault = f"the change is logged at token {logged}, and the output is that of a change at {made}"
        print(
            f"drained: {drains}, killed: {kills}; {said!r}; wait exits {wait.returncode}; {fault or 'right'}",
            flush=True,
        )
        return fault


assert not trial(True, False) and not trial(False, True), "a control fails"
verdict([next(filter(None, (trial(True, True) for _ in range(5))), None)], "the output is the reference's")
