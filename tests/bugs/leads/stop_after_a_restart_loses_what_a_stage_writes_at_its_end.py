"""A `stop` that arrives while a job restarts from its floors ends a source before an end that a reader has already seen.
What a stage writes at this earlier end never reaches the sink. The job finishes, and `stop` exits 0.

numbers (1,240 tokens) -> check (Python) -> both (gather, with another stream) -> out. `check` passes the first 100 tokens, and at its end
writes one more if its input was short. It is on one worker with `numbers`, and the rest are on the other. There is no spare.
The first worker falls silent just after its stream has ended, and the operator stops the job.

Right: `out` has what `kahn reference --stop` gives for the logged positions.
With --control the same worker falls silent at the same time, and `stop` comes after the restart."""

from _leads import *

STAGE = """
import time
import kahn
import numpy as np

class Check(kahn.Stage):
    values = kahn.In(np.uint64, shape=1)
    out = kahn.Out(np.uint64, shape=1)

    def __init__(self, expected):
        self.expected = expected

    def start(self, state):
        state.seen = 0

    def fire(self, state, values):
        time.sleep(0.003)  # Its work.
        state.seen += 1
        if state.seen <= 100:
            self.out.write(values)

    def finish(self, state):
        if state.seen < self.expected:
            self.out.write([999_999])
"""


def attempt(tokens):
    with Cluster() as site:
        site.start(2, "--allow-programs")
        (site.dir / "check.py").write_text(STAGE)
        processes = {
            "numbers": {"kind": "count", "rate": 200, "tokens": tokens, "group": "a"},
            "check": {"kind": "python", "file": "check.py", "parameters": {"expected": tokens}, "group": "a"},
            "others": {"kind": "count", "rate": 100, "start": 10_000, "group": "b"},
            "both": {"kind": "gather", "group": "b"},
            "out": {"kind": "sink", "group": "b"},
            # An unrelated backlog puts checkpoints over a second apart, as they are in any wide job.
            "early": {"kind": "count", "rate": 100, "group": "b"},
            "late": {"kind": "count", "rate": 10, "group": "b"},
            "pair": {"kind": "zip", "group": "b"},
            "side": {"kind": "sink", "group": "b"},
        }
        channels = [("numbers>check", {"capacity": 8}), "check>both.0", "others>both.1", "both>out"]
        path = site.submit(
            "job", processes, channels + ["early>pair.0", "late>pair.1", "pair>side"], "--workers", 2
        )
        victim = next(worker for at, worker in site.workers.items() if at != site.host("job", "both"))
        sleep_until(site.status("job")["origin"] + tokens / 200 + 0.06)
        victim.send_signal(signal.SIGSTOP)
        if CONTROL:
            until(lambda: any(it["event"] == "recovery" for it in site.events("job")), 20, "a recovery")
            time.sleep(3)
        stop, status = site.ask("stop", "job"), site.status("job")
        site.show("job")
        positions = {name: it["tokens"] for name, it in status["stop"]["positions"].items()}
        print("stop exits", stop.returncode, positions)
        site.call("reference", path, "right", *(f"--stop={name}={at}" for name, at in positions.items()))
        right, saved = (site.dir / "right/out.bin").read_bytes(), site.call("cat", "job", "out").stdout
        if status["state"] != "finished" or saved != right:
            return (
                f"the job is {status['state']}, `numbers` was ended at {positions['numbers']} of {tokens}, and `out` has "
                f"{len(saved) // 8} tokens where the reference has {len(right) // 8}"
            )


# A floor or a checkpoint may happen to fall between the stream's end and the silence.
verdict(
    next(filter(None, map(attempt, [1240, 1340, 1290, 1390, 1180, 1440][: 1 if CONTROL else 6])), None),
    "the stopped job has the right output",
)
