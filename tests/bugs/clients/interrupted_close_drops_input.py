"""`Feeder.close` waits for a store that is out of reach, and is interrupted as a notebook's cell is. Once the store is
back, `close` is called again. It must make the bytes durable and end the stream, or raise."""

import signal
import time

import kahn
from _clients import KAHN, Site, conclude

signal.signal(signal.SIGALRM, signal.default_int_handler)


def attempt(call):
    with Site() as site:
        cluster, network = kahn.Cluster(site.store, binary=KAHN), kahn.Network("echo")
        network.chain(network.add("input", "live", size="4KiB"), network.add("out", "sink"))
        job = cluster.submit(network)
        feeder = job.feed("input")
        feeder.write(bytes(1000))
        feeder.flush()
        objects, away = site.dir / "store/objects", site.dir / "away"
        objects.rename(away)
        objects.touch()
        feeder.write(bytes(50_000))
        signal.alarm(2)
        try:
            getattr(feeder, call)()
            raise AssertionError("the store was not out of reach")
        except KeyboardInterrupt:
            pass
        objects.unlink()
        away.rename(objects)
        time.sleep(2)
        try:
            feeder.close()
        except kahn.KahnError as error:
            print("refused:", error)
            return False
        source = job.status().json["live_sources"]["input"]
        print(f"{call} was interrupted, and close then returned: {feeder.position} bytes written, {source}")
        return (source["durable"], source["ended"]) != (51_000, True)


assert not attempt("flush"), "the control failed"
conclude(
    attempt("close") and "close returned, though 50,000 bytes were dropped and the stream is open",
    "close made all durable, or raised",
)
