"""A program writes and flushes block after block, and is killed. It is started again with the very same bytes, once the job
has used and freed the first. `flush` cannot vouch for those, so it must name the offset from which the rest is
added. In the control they are still held, and are skipped with no error."""

import kahn
from _clients import KAHN, Site, conclude, until

BLOCKS = [bytes([number]) * 4096 for number in range(200)]


def program(job, blocks, offset=0):
    with job.feed("input", offset=offset, keep_open=True) as feeder:
        for block in blocks:
            feeder.write(block)
            feeder.flush(timeout=60)


def failure(is_freed, first):
    """The second run begins with block `first`."""
    with Site() as site:
        cluster, network = kahn.Cluster(site.store, binary=KAHN), kahn.Network("echo")
        network.chain(network.add("input", "live", size="4KiB"), network.add("out", "sink"))
        job = cluster.submit(network)
        program(job, BLOCKS[:100])
        if is_freed:
            site.worker()
            until(lambda: job.status().json["live_sources"]["input"]["trimmed"] == 100 * 4096)
        try:
            program(job, BLOCKS[first:], first * 4096)
        except kahn.BadInput as error:
            print(f"from block {first}: {error}")
            assert is_freed and f"offset={job.fed_bytes('input')}" in str(error)
            program(job, BLOCKS[100:], job.fed_bytes("input"))
        return job.fed_bytes("input") != 200 * 4096 and f"from block {first}, the rest is never fed"


assert not failure(False, 0), "the control failed"
conclude("; ".join(filter(None, (failure(True, first) for first in (0, 90)))), "the rest was added")
