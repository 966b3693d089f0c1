"""Many producers that are faster than their job must together leave it room to drain them.

The store has 100 MiB (a tmpfs; it needs root). Each of 24 feeders has 8 MiB, and the worker starts only when they have had
time to be held. However they take turns, a 25th of the store must then be free. `--control` has one feeder."""

import contextlib
import shutil
import threading

from _connectors import Site, comes_true, is_control, kahn, verdict

MIB = 1 << 20
FEEDERS = 1 if is_control() else 24
BLOCKS = 192 // FEEDERS


def produce(job, source):
    with contextlib.suppress(kahn.KahnError), job.feed(source) as feeder:
        for _ in range(BLOCKS):
            feeder.write(bytes(MIB))


def trial():
    network = kahn.Network("job")
    for n in range(FEEDERS):
        ends = network.add(f"summary{n}", "map"), network.add(f"out{n}", "sink")
        network.chain(network.add(f"input{n}", "live", size="256KiB"), *ends)
    with Site() as site:
        disk = site.dir / "disk"
        disk.mkdir()
        site.execute("mount", "-t", "tmpfs", "-o", "size=100m,mode=700", "store", disk)
        try:
            site.store = str(disk / "store")
            job = kahn.Cluster(site.store, binary=site.binary).submit(network)
            for n in range(FEEDERS):
                threading.Thread(target=produce, args=[job, f"input{n}"], daemon=True).start()
            assert comes_true(lambda: shutil.disk_usage(disk).free < 40 * MIB, 60)
            if comes_true(lambda: shutil.disk_usage(disk).free < 4 * MIB, 8):
                return "the feeders are filling the store"
            site.worker(memory="2GiB")
            comes_true(lambda: job.status().state == "finished", 120)
            status = job.status()
        finally:
            site.execute("umount", "--lazy", disk)
    saved = sum(sink.saved_bytes for sink in status.sinks.values())
    if (status.state, saved) != ("finished", 192 * 4 * 8):
        return f"after 120 s it is {status.state} with {saved} bytes saved: {status.json['cause']}"


if __name__ == "__main__":
    verdict(trial(), "the job has finished")
