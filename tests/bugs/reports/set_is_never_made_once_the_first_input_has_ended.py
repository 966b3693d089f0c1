"""`set` exits 0 and logs a `change`, but never takes effect if the stage's first input has ended.

The stage reads a short list of keys to its end, and then scales a live stream. A `set` of its gain must either take
effect at about its next firing, or be refused. `--control` declares the stream as the first input.
"""

import kahn
import numpy as np
from _reports import CONTROL, Lab

from _harness.verdicts import verdict


class Scale(kahn.Stage):
    scaled = kahn.Out(np.uint64, 1)
    gain = kahn.Setting(1)

    def __init__(self, is_stream_first):
        self.is_stream_first = is_stream_first
        for name in ["stream", "keys"] if is_stream_first else ["keys", "stream"]:
            setattr(self, name, kahn.In(np.uint64, 1, may_end=name == "keys"))

    def start(self, state):
        state.keys, state.has_all = [], False

    def reads(self, state):
        return [self.stream] if state.has_all else [self.keys]

    def fire(self, state, *tokens):
        stream, key = tokens if self.is_stream_first else tokens[::-1]
        if state.has_all:
            self.scaled.write(int(stream[0]) * self.gain * (int(stream[0]) in state.keys))
        elif key is None:
            state.has_all = True
        else:
            state.keys.append(int(key[0]))


network = kahn.Network("join")
network.chain(network.add("scale", Scale(CONTROL)), network.add("out", "sink"))
network.connect(network.add("keys", "count", tokens=5), "scale.keys")
network.connect(network.add("input", "live", size=8), "scale.stream")
with Lab(2) as lab:
    job = lab.cluster.submit(network)
    with job.feed("input") as feeder:
        feeder.write(np.ones(10, np.uint64))
        lab.await_saved("join", 80)
        done = lab.call("set", "join", "scale", "gain=7", check=False)
        print(done.returncode, done.said, done.stdout.decode())
        feeder.write(np.ones(1000, np.uint64))
    state, cause = lab.outcome("join")
    saved = job.read("out", np.uint64).tolist()
is_ignored = done.returncode == 0 and saved[-1] != 7
verdict(
    f"the job is {state}: {cause}"
    if state != "finished"
    else is_ignored
    and f"`set gain=7` exited 0, but {saved[10:].count(1)} of the next 1000 firings used the gain 1",
    f"`set` exited {done.returncode}, and {saved.count(7)} firings used the new gain",
)
