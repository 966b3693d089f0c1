"""A job whose every token goes back and forth between two workers, on a machine that is slow to wake them."""

import itertools
import os
import signal
import threading
import time
from contextlib import contextmanager

from _core import Net

TURN_SECONDS = 0.025


def round_trips(rate, saves_one_in):
    n = Net()
    n.chain(n.p("numbers", "count", rate=rate, group="a"), n.p("sum", "zip", group="a"))
    n.chain("sum", n.p("back", "fork", group="b"))
    n.c("back.1", "sum.1", initial=[0])
    n.chain("back", n.p("digest", "zip", counts=[saves_one_in], group="b"), n.p("out", "sink", group="b"))
    return n


@contextmanager
def crowded(workers):
    """Only one of them runs at a time, so at most 20 tokens a second go round."""
    is_over = threading.Event()

    def take_turns():
        for worker in itertools.cycle(workers):
            worker.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, worker.pid, os.WSTOPPED)
            (other,) = (it for it in workers if it is not worker)
            other.send_signal(signal.SIGCONT)
            time.sleep(TURN_SECONDS)
            if is_over.is_set():
                return worker.send_signal(signal.SIGCONT)

    (thread := threading.Thread(target=take_turns)).start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()
