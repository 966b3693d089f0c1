"""`Feeder.write` of a large array is interrupted, as a notebook's cell is, and the program goes on from `position`.
The sink must hold the array once (or the feeder must refuse to go on)."""

import os
import signal
import threading

import kahn
import numpy as np
from _clients import KAHN, Site, conclude

DATA = np.arange(12_000_000, dtype="<u8").view(np.uint8)
signal.signal(signal.SIGINT, signal.default_int_handler)


def attempt(interrupts):
    with Site() as site:
        cluster, network = kahn.Cluster(site.store, binary=KAHN), kahn.Network("echo")
        network.chain(network.add("input", "live", size="64KiB"), network.add("out", "sink"))
        with cluster.local_workers(1):
            job = cluster.submit(network)
            feeder = job.feed("input")

            def interrupt():
                while feeder.durable < 1:
                    threading.Event().wait(0.001)
                os.kill(os.getpid(), signal.SIGINT)

            try:
                if interrupts:
                    threading.Thread(target=interrupt, daemon=True).start()
                feeder.write(DATA)
                if interrupts:
                    threading.Event().wait(30)
            except KeyboardInterrupt:
                threading.Event().wait(1)
                print(f"after the interrupt: position {feeder.position}, durable {feeder.durable}")
            try:
                feeder.write(DATA[feeder.position :])
                feeder.close()
            except kahn.KahnError as error:
                print("refused:", error)
                feeder.abandon()
                job.cancel()
                return False
            job.wait()
            saved = job.read("out")
        print(f"interrupts={interrupts}: fed {len(DATA)} bytes, the finished job saved {len(saved)}")
        return not np.array_equal(saved, DATA)


assert not attempt(False), "the control failed"
wrong = sum(attempt(True) for _ in range(3))
conclude(
    wrong and f"in {wrong} of 3 runs the stream has bytes twice, with no error", "the stream is the array"
)
