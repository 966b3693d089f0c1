"""150 MiB that came from live input stand on the disk of a worker of 96 MiB, while the job goes on saving. Right: a checkpoint
frees that input, a worker with an empty disk takes over after a kill, and the job then saves what the model gives. A backlog
that no checkpoint can have is named by `status`."""

import contextlib

from _standing import *

BLOCKS = 2400


def with_input(blocks):
    """The same blocks, but live input drives both them and the ticks, so the test says how long they stand."""
    n = standing(blocks, 3)
    fed = json.loads(json.dumps(n.d))
    fed["processes"] |= {name: {"kind": "live", "size": 8} for name in ("numbers", "clock")}
    return n, fed


def feed(c, source, tokens):
    words = [KAHN, "feed", "j", source, "--store", c.store]
    subprocess.run(words, input=np.arange(tokens, dtype="<u8").tobytes(), check=True, timeout=60)


def is_within(seconds, is_so):
    try:
        until(is_so, seconds, "")
    except AssertionError:
        return False
    return True


def checkpoint_bytes(c):
    sizes = []
    for folder, _, names in os.walk(c.store):
        for name in names if "checkpoints" in folder else ():
            with contextlib.suppress(FileNotFoundError):
                sizes.append(os.path.getsize(f"{folder}/{name}"))
    return sum(sizes)


with Cluster() as c:
    net, fed = with_input(BLOCKS)
    first = c.worker("96MiB", disk=True)
    c.submit(fed, "--workers", 1)
    feed(c, "numbers", BLOCKS)
    until(lambda: c.status().get("spill") and c.status()["sinks"]["out"]["saved_bytes"], 60, "spill")
    if not is_within(60, lambda: checkpoint_bytes(c) >= BLOCKS << 16 and "no_checkpoint" not in c.status()):
        verdict(False, f"the backlog is in no checkpoint after 60 s: {c.status().get('no_checkpoint')}")
    c.peaks()
    first.kill()
    c.worker("96MiB", disk=True)
    until(lambda: any(e["event"] == "recovery" for e in c.events()), 60, "recovery")
    feed(c, "clock", 3)
    status = c.wait()
    if status["state"] != "finished" or not is_same(status, net) or max(c.peaks()) > 96 << 20:
        verdict(False, f"after a kill: {status}, with peaks of {c.peaks()}")

with Cluster() as c:
    # These 172 MiB fit only by an overdraft, for which a restore has no plan.
    c.worker("256MiB")
    c.submit(of_mixed_sizes(standing(2750, 3000)), "--workers", 1)
    is_said = is_within(200, lambda: "restore its backlog" in c.status().get("no_checkpoint", ""))
    verdict(
        is_said,
        f"a spilled backlog is saved and restored; of one that is not, status says {c.status().get('no_checkpoint')!r}",
    )
