"""A `kahn_view` line raises an alarm, and its curve has a value that is NaN (as Python's json writes it) or null.
Right: `status` and the metrics don't say plain `healthy`: they give the alarm, or say that the data is unchecked. A number there is the control."""

import json
import subprocess
import time

from _guards import Cluster, conclude

with Cluster() as c:
    c.worker()
    c.watch()
    c.submit(
        "night",
        {"lines": {"kind": "live", "size": 256}, "kahn_view": {"kind": "sink"}},
        [("lines", "kahn_view")],
    )
    feeder = c.spawn("feed", "night", "lines", stdin=subprocess.PIPE)
    hidden = []
    for value in 63, float("nan"), None:
        scale = {"from": 0, "to": 100}
        figure = {"title": "Heat", "chart": "curve", "values": [41, value], "x": scale, "value": scale}
        line = json.dumps({"alarms": ["the sensor is dead"], "figures": [figure]}).ljust(255) + "\n"
        for _ in range(6):
            feeder.stdin.write(line.encode())
            feeder.stdin.flush()
            time.sleep(1)
        status = c.status("night")
        print(
            f"{json.dumps(value)}: {status['verdict']}, data_unchecked: {status.get('data_unchecked')}, metric: {c.metric_verdict('night')}"
        )
        if status["verdict"]["health"] == "healthy" and not status.get("data_unchecked"):
            hidden.append(json.dumps(value))
assert "63" not in hidden
conclude(
    hidden,
    f"with {' or '.join(hidden)} in a figure, a job that raises an alarm is `healthy`",
    "a view's error doesn't pass for health",
)
