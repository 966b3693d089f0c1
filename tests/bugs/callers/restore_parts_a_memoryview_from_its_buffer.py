"""A Python stage fills a buffer of 1 MiB, and keeps a `memoryview` of its first bytes. It writes their sum at the end. Its worker is killed on the way.

docs/python-stages.md: in a restored state, views "still share memory". Right: the sum counts every token. With --control nothing is killed."""

import kahn
import numpy as np
from _callers import is_control, saved_by, verdict

RIGHT = [8.0]


class Buffer(kahn.Stage):
    place = kahn.In(np.uint64, 1)
    total = kahn.Out(np.float64, 1)

    def start(self, state):
        state.buffer = bytearray(1 << 20)
        state.head = memoryview(state.buffer)[:4]

    def fire(self, state, place):
        state.buffer[int(place[0])] += 1

    def finish(self, state):
        self.total.write(sum(state.head))


saved = saved_by(Buffer(), range(4), range(4), kill=not is_control())
verdict(saved != RIGHT and f"the sum is {saved}, and not {RIGHT}", "the view follows its buffer")
