"""One of two antennas is silent all along, the metrics are scraped every 8 s, and a worker is killed and started again.
Right: once the server has said `losing_input`, it never says `healthy`. The scrapes before the kill are the control."""

import json
import time

from _guards import Cluster, conclude, until

RATE = 250_000
with Cluster() as c:
    flags = {}
    for number in range(4):
        own = ("--disk", f"disk-{number}", "--disk-size", "600MiB")
        flags[c.worker(*own)] = own
    c.watch()
    c.kahn("map", "--antennas", 2, "--senders", "127.0.0.1", "--sample-rate", RATE)
    listeners = json.loads(c.kahn("map", "--json").out)["routes"]["0"]["listeners"]
    c.spawn(
        "antenna-sim", "--to", ",".join(listeners), "--stations", 0, "--sample-rate", RATE, "--seconds", 200
    )
    time.sleep(3)
    processes, channels = {}, []
    for n in range(2):
        processes[f"antenna_{n}"] = {
            "kind": "live",
            "size": 50000,
            "antenna": {"station": n, "sample_rate": RATE},
        }
        processes |= {f"hash_{n}": {"kind": "zip"}, f"out_{n}": {"kind": "sink"}}
        channels += [(f"antenna_{n}", f"hash_{n}.0"), (f"hash_{n}", f"out_{n}")]
    c.submit("night", processes, channels, lockstep=True)
    until(lambda: c.metric_verdict("night") == "losing_input", 60, "loss", 2)
    scrapes = lambda count: [time.sleep(8) or c.metric_verdict("night") for _ in range(count)]
    before = scrapes(2)
    victim = until(lambda: json.loads(c.kahn("why", "night", "out_0", "--json").out)["waits"], 10, "wait")[0][
        "worker"
    ]
    c.workers[victim].kill()
    c.workers[victim].wait()
    c.worker(*flags[victim], port=int(victim.split(":")[1]))
    after = scrapes(3)
    assert any(event["event"] == "recovery" for event in c.events("night"))
    print("before the kill:", before, "after it:", after)
assert "healthy" not in before
conclude(
    "healthy" in after,
    "after a recovery, a night with a silent antenna is `healthy`",
    "the loss is told through a recovery",
)
