"""A second program feeds new bytes over those that a source has."""

import kahn
from _clients import KAHN, Site, until

MONDAY = b"monday, " * 512_000


def lost_bytes(is_freed, **where):
    """How many new bytes `flush` has confirmed."""
    with Site() as site:
        cluster, network = kahn.Cluster(site.store, binary=KAHN), kahn.Network("echo")
        network.chain(network.add("input", "live", size="4KiB"), network.add("out", "sink"))
        job = cluster.submit(network)
        with job.feed("input", keep_open=True) as feeder:
            feeder.write(MONDAY)
        if is_freed:
            site.worker()
            until(lambda: job.status().json["live_sources"]["input"]["trimmed"] == len(MONDAY))
        feeder, confirmed = job.feed("input", keep_open=True, **where), 0
        try:
            for _ in range(20):
                feeder.write(b"tuesday " * 1000)
                feeder.flush(timeout=15)
                confirmed = feeder.position
        except (kahn.KahnError, TimeoutError) as error:
            print("refused:", error)
        finally:
            feeder.abandon()
        assert job.fed_bytes("input") == len(MONDAY)
        print(f"freed: {is_freed}; flush confirmed {confirmed} new bytes, and the stream took none")
        return confirmed
