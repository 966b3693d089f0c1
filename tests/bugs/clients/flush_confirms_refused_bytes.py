"""A second program feeds new bytes to an open source, and forgets `offset`. They differ from what the source has, so
`write` or `flush` must raise, and not report them durable."""

import kahn
from _clients import KAHN, Site, conclude


def attempt(offset):
    with Site() as site:
        cluster, network = kahn.Cluster(site.store, binary=KAHN), kahn.Network("echo")
        network.chain(network.add("input", "live", size="4KiB"), network.add("out", "sink"))
        job = cluster.submit(network)
        with job.feed("input", keep_open=True) as feeder:
            feeder.write(b"monday " * 1000)
        feeder = job.feed("input", offset=offset, keep_open=True)
        try:
            feeder.write(b"tuesday " * 100)
            durable = feeder.flush()
        except kahn.KahnError as error:
            print("refused:", error)
            return False
        finally:
            feeder.abandon()
        with cluster.local_workers(1):
            job.feed("input").close()
            job.wait()
        is_saved = b"tuesday" in job.read("out").tobytes()
        print(
            f"offset={offset}: flush returned {durable} at position {feeder.position}; the new bytes are saved: {is_saved}"
        )
        return not is_saved


assert not attempt(7000), "the control failed"
conclude(attempt(0) and "flush returned for bytes that were never stored", "the bytes were refused")
