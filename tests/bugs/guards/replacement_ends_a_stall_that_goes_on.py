"""A sink has waited 20 s on a source that is not fed. Its worker is killed, and a spare takes over. The source is still not fed.
Right: the job is never `healthy`, no event says that the stall has ended, and `stall.seconds` goes on counting.
The control kills nothing."""

import time

from _health import CONTROL, Cluster, conclude, until

from _harness.processes import end

with Cluster() as c:
    for _ in range(3):
        c.worker(memory="256MiB")
    processes = {
        "events": {"kind": "live", "group": "a"},
        "stuck": {"kind": "sink", "group": "a"},
        "clock": {"kind": "count", "rate": 10, "group": "b"},
        "out": {"kind": "sink", "group": "b"},
    }
    c.submit("night", processes, ["events>stuck", "clock>out"], "--workers", 2)
    c.call("feed", "night", "events", "--keep-open", input=bytes(8))
    until(lambda: (c.status("night")["stall"] or {}).get("seconds", 0) > 20, 40, "stall")
    since = c.status("night")["stall"]["since"]
    if not CONTROL:
        stall = next(event for event in c.events("night") if event["event"] == "stall")
        end(c.workers[stall["waits"][0]["worker"]])
    looks = []
    for _ in range(24):
        time.sleep(0.5)
        status = c.status("night")
        looks.append((status["verdict"]["health"], status["stall"] and round(status["stall"]["seconds"])))
    truth = time.time() - since
    ended = [
        event["cause"]
        for event in c.events("night")
        if event["event"] == "resume" and "stall" in event["cause"]
    ]
    assert status["sinks"]["stuck"]["saved_bytes"] == 8
print(looks, ended)
healthy = sum(health == "healthy" for health, _ in looks)
conclude(
    healthy or ended or (looks[-1][1] or 0) < truth - 5,
    f"{healthy} of 24 looks are `healthy`, {len(ended)} event says that the stall has ended, and a stall of {truth:.0f} s is given as {looks[-1][1]} s",
    "the stall is told throughout",
)
