"""A paced job writes 4 x 100 tokens a second on four workers, and a spare replaces one. Later a second job, which shares a worker, is cancelled.
Prometheus takes any fall of a counter for a start from zero, and counts all that is left as new.
Right: `increase`, worked out as Prometheus does, is near the truth for a stage's firings and for a worker's sent bytes. A counter may go on, or start again from zero.
The control has no kill and no cancel."""

import itertools
import time

from _health import CONTROL, Cluster, conclude

from _harness.processes import end


def increase(c, series, event):
    """Over about 8 s, with the event in the middle. Also returns those seconds."""
    readings = []
    for step in range(8):
        if step == 3 and not CONTROL:
            event()
            time.sleep(1)
        if (value := c.metrics().get(series)) is not None:
            readings.append((time.time(), value))
        time.sleep(1.1)
    print(series, [round(value) for _, value in readings])
    steps = itertools.pairwise(readings)
    return sum(new - old if new >= old else new for (_, old), (_, new) in steps), readings[-1][0] - readings[
        0
    ][0]


def pairs(count, groups):
    processes, channels = {}, []
    for n in range(count):
        source, sink = groups(n)
        processes[f"clock_{n}"] = {"kind": "count", "rate": 100, "size": 1000, "group": source}
        processes[f"out_{n}"] = {"kind": "sink", "group": sink}
        channels.append(f"clock_{n}>out_{n}")
    return processes, channels


wrong = []
with Cluster() as c:
    for _ in range(5):
        c.worker(memory="256MiB")
    c.watch()
    c.submit("night", *pairs(4, lambda n: (f"g{n}", f"g{n}")), "--workers", 4)
    time.sleep(30)
    victim = next(it for it in c.status("night")["workers"] if it != c.leader())
    told, seconds = increase(
        c, 'kahn_stage_firings_total{kahn_job="night",stage="clock_*"}', lambda: end(c.workers[victim])
    )
    assert CONTROL or any(event.get("replaced") for event in c.events("night")), "no spare took over"
    wrong += [f"{told:.0f} firings for about {400 * seconds:.0f} after a replacement"] * (
        told > 2 * 400 * seconds
    )

with Cluster() as c:
    for _ in range(2):
        c.worker(memory="256MiB")
    c.watch()
    for job in "night", "side":
        c.submit(job, *pairs(2, lambda n: (f"g{n}", f"g{1 - n}")), "--workers", 2)
    time.sleep(30)
    series = f'kahn_worker_sent_bytes_total{{worker="{c.leader()}"}}'
    told, seconds = increase(c, series, lambda: c.call("cancel", "side"))
    most = 2 * 100_000 * seconds
    wrong += [f"{told / 1e6:.1f} MB sent for under {most / 1e6:.1f} after another job's end"] * (
        told > 1.5 * most
    )
conclude(wrong, "Prometheus counts " + ", and ".join(wrong), "the counters can be summed")
