"""The store takes about a third of what a job writes, while its sources keep their pace and its queues are empty.
Right: once its saved output is 14 s old, `status` says that it is falling behind, by how much, and blames the store. An observation and a plain job are tried."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from _guards import Site, conclude, network, until

from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.proxy import Proxy

RATE = 160_000
NIGHT = ["--antennas", 3, "--sample-rate", 640000, "--channels", 64, "--seconds", 300, "--pace", 1]


class NarrowLink(Proxy):
    most_bytes, rate = 4096, float("inf")

    def __init__(self, port):
        self.turn = threading.Lock()
        super().__init__(port, self.hold)

    def hold(self, data):
        with self.turn:
            time.sleep(len(data) / self.rate)


def trial(sink):
    with Site() as site:
        etcd, minio = Etcd(site).start(), Minio(site).start()
        site.store, link = "s3://kahn/store", NarrowLink(minio.port)
        site.call("init", "--etcd", etcd.url)
        if sink == "beam_0":
            site.call("observe", "--name", "job", "--submit", *NIGHT)
        else:
            processes = {"clock": {"kind": "count", "size": RATE // 10, "rate": 10}, sink: {"kind": "sink"}}
            site.call("submit", site.network_file(network("job", processes, [("clock", sink)])))
        site.launch_worker(memory="2GiB", env={"AWS_ENDPOINT_URL": link.url})
        until(
            lambda: site.saved("job", sink) and site.status("job")["verdict"]["health"] == "healthy",
            60,
            "start",
        )
        link.rate = RATE / 3
        looks, end = [], time.time() + 120
        while len(looks) < 4:
            asked = time.time()
            assert asked < end, "the job never fell behind"
            status = site.status("job")
            saved = status["origin"] + status["sinks"][sink]["saved_bytes"] / RATE
            if asked - saved > 14:
                looks.append(
                    (asked - saved, time.time() - saved, status.get("behind_seconds"), status["verdict"])
                )
            time.sleep(1)
    print(f"{sink}: {json.dumps(looks)}\n", end="")
    faults = [
        f"{sink} is {least:.0f} s behind, but it says {told} s and {verdict}"
        for least, most, told, verdict in looks
        if verdict["health"] != "falling_behind" or told is not None and not least - 4 < told < most + 4
    ]
    return faults + [f"the store is not blamed for {sink}"] * ("limited by the store" not in str(looks))


with ThreadPoolExecutor(2) as pool:
    faults = [fault for found in pool.map(trial, ["beam_0", "out"]) for fault in found]
conclude(bool(faults), "; ".join(faults), "output that waits for the store counts as lag")
