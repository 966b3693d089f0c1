"""Backlogs that stand until the test feeds their clocks."""

import contextlib

from _standing import *


def held(*blocks):
    """A group with a standing backlog for each number of blocks. Returns the network for the model, and that to submit."""
    n, clocks = Net(), {}
    for tag, count in zip("abcdefgh", blocks):
        d = standing(count, 3).d
        n.d["processes"] |= {tag + name: {**p, "group": tag} for name, p in d["processes"].items()}
        n.d["channels"] += [{**c, "from": tag + c["from"], "to": tag + c["to"]} for c in d["channels"]]
        clocks[tag + "clock"] = {"kind": "live", "size": 8, "group": tag}
    return n, {**n.d, "processes": n.d["processes"] | clocks}


def await_checkpoint(c, blocks, seconds=30):
    """Waits for the store to have about so many blocks in checkpoints, but not for ever."""
    end, size = time.time() + seconds, 0
    while size < blocks * 60000 and time.time() < end:
        time.sleep(0.3)
        size = 0
        for folder, _, names in os.walk(c.store):
            for name in names if "checkpoints" in folder else ():
                with contextlib.suppress(FileNotFoundError):
                    size += os.path.getsize(f"{folder}/{name}")
    time.sleep(3)


def outcome(c, net):
    """Lets the backlogs be read. Returns None if the job then finishes with the right output, or else what it does."""
    for name in net.d["processes"]:
        if name.endswith("clock"):
            words = [KAHN, "feed", "j", name, "--store", c.store]
            subprocess.run(words, input=np.arange(3, dtype="<u8").tobytes(), capture_output=True, timeout=60)
    status = c.wait(timeout=40)
    if status["state"] == "finished":
        return None if is_same(status, net) else "wrong bytes"
    return f"{status['state']} ({status.get('cause')})"


def outlasts_a_kill(net):
    """Judges a job whose five branches share 1,100 blocks on a worker of 256 MiB."""
    with Cluster() as c:
        first = c.worker("256MiB")
        c.submit(
            {**net.d, "processes": net.d["processes"] | {"clock": {"kind": "live", "size": 8}}},
            "--workers",
            1,
        )
        await_checkpoint(c, 5 * 1100, 60)
        first.kill()
        first.wait()
        second = c.worker("256MiB")
        result = outcome(c, net)
        with open(f"/proc/{second.pid}/io") as counters:
            read = int(counters.readline().split()[1])
        peak = c.peaks()[-1]
        verdict(
            not result and read > 5 * 1100 * 60000 and peak <= 256 << 20,
            f"the job is {result or 'finished'}; its second worker read {read >> 20} MiB, and came to {peak >> 20} MiB",
        )
