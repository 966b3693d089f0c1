"""A producer that is faster than its job must be held back, and not fill the store so that the job can never free it.

The store has 100 MiB (a tmpfs; it needs root), and each job has 90 s. One reads 20 MiB a second of 300 MiB, and saves 64 KiB of
each MiB. One waits for a token of 72 MiB, so its feeder must not be held back for good. In the last,
a stream is kept at a join while the other is quiet for 20 s, which must leave a quarter of the store free.
`--control` feeds at 10 MiB a second."""

import contextlib
import shutil
import threading
import time

import numpy as np
from _connectors import Site, comes_true, is_control, kahn, verdict

MIB = 1 << 20


class Summary(kahn.Stage):
    block = kahn.In(np.uint8)
    out = kahn.Out(np.uint8)

    def fire(self, state, block):
        time.sleep(0.05)
        self.out.write(block[: 1 << 16])


def slow_reader():
    network = kahn.Network("job")
    add = network.add
    network.chain(add("input", "live", size="1MiB"), add("summary", Summary()), add("out", "sink"))
    return network, {"input": 300}, 300 << 16


def long_token():
    """No checkpoint can free any of a token that has yet to come whole."""
    network = kahn.Network("job")
    add = network.add
    network.chain(add("input", "live", size="72MiB"), add("summary", "map"), add("out", "sink"))
    network.chain(add("other", "live", size="1MiB"), add("small", "map"), add("aside", "sink"))
    return network, {"input": 72, "other": 1}, 8


def quiet_partner():
    network = kahn.Network("job")
    add = network.add
    network.chain(
        add("input", "live", size="1MiB"), add("summary", "map"), add("join", "zip"), add("out", "sink")
    )
    network.connect(add("late", "live", size="1MiB"), "join.1")
    return network, {"input": 120, "late": 120}, 120 * 8


def produce(job, source, blocks):
    with contextlib.suppress(kahn.KahnError), job.feed(source) as feeder:
        for _ in range(blocks):
            feeder.write(bytes(MIB))
            time.sleep(0.1 if is_control() else 0)


def trial(network, fed, right):
    with Site() as site:
        disk = site.dir / "disk"
        disk.mkdir()
        site.execute("mount", "-t", "tmpfs", "-o", "size=100m,mode=700", "store", disk)
        try:
            site.store = str(disk / "store")
            job = kahn.Cluster(site.store, binary=site.binary).submit(network)
            site.worker(memory="2GiB")
            for source, blocks in fed.items():
                if source == "late" and comes_true(lambda: shutil.disk_usage(disk).free < 25 * MIB, 20):
                    return "input that waits at a join is filling the store"
                threading.Thread(target=produce, args=[job, source, blocks], daemon=True).start()
            comes_true(lambda: job.status().state == "finished", 90)
            status = job.status()
        finally:
            site.execute("umount", "--lazy", disk)
    saved = status.sinks["out"].saved_bytes
    if (status.state, saved) != ("finished", right):
        return f"after 90 s it is {status.state} with {saved} of {right} bytes saved: {status.json['cause']}"


if __name__ == "__main__":
    verdict(trial(*slow_reader()) or trial(*long_token()) or trial(*quiet_partner()), "all jobs finished")
