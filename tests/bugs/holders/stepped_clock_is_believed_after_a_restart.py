"""One of four antennas steps half a second ahead, within the lateness, and then all its listeners restart.

Right: it is a gap until `kahn map --remeasure`, as its event says, and `export --input` has its samples.
"""

import time

from _leads_live import FPS, FRAME, Cluster, comes_true, samples, spans, until, verdict
from _nights import ScheduledAntennas, none, within

STEP_AT, STEP = 2, FPS // 2

with Cluster(3) as cluster:
    routes = cluster.map({station: [0, 1, 2] for station in range(4)}, "--lateness", 1)
    start = int(time.time()) + 3
    error = lambda station, second: STEP / FPS * (station == 0 and second >= STEP_AT)
    ScheduledAntennas(cluster, routes, start, error, none, 0)
    cluster.submit("night", routes, start)

    def save_seconds(more):
        end = int(time.time()) - start + more
        assert comes_true(lambda: cluster.saved_seconds("night") >= end, 60), (
            cluster.status("night"),
            cluster.events("night")[-5:],
        )
        return end

    until(start + STEP_AT)
    save_seconds(3)
    cluster.kill(0, 1, 2)
    cluster.start(0, 1, 2)
    cluster.await_workers(3)
    doubted_until = save_seconds(4)
    for flags, words in [(["--remeasure", 9], b"no station 9"), (["--route-delay", "0=5"], b"--lateness")]:
        refusal = cluster.kahn("map", *flags, check=False)
        assert refusal.returncode == 2 and words in refusal.stderr, refusal
    cluster.kahn("map", "--remeasure", 0)
    end = save_seconds(5)

    _, zeros, wrong = cluster.judge("night", 0, start)
    assert not within(zeros, end - 1, end), f"it is not accepted: zeros at {spans(zeros)}"
    assert any("kahn map --remeasure 0" in event["cause"] for event in cluster.events("night", "gap"))
    cluster.kahn("cancel", "night")
    cluster.kahn("export", "night", cluster.folder / "input", "--input")
    (exported,) = (cluster.folder / "input").glob("*.doubted")
    sent = b"".join(samples(0, (start + STEP_AT) * FPS + frame) for frame in range(FPS // 2))
    assert exported.read_bytes()[(STEP_AT * FPS + STEP) * FRAME :].startswith(sent), "it is not exported"
    wrong = within(wrong, 0, doubted_until)
    verdict(wrong and f"samples are saved out of place at {spans(wrong)}", "it is a gap until it is accepted")
