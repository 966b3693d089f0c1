"""A job has 17 views, and only the last raises an alarm.
Right: it is not `healthy`. The control has 16, and is `bad_data`."""

import json
import time

from _guards import Cluster, conclude

with Cluster() as c:
    c.worker(memory="1GiB")
    seen = {}
    for count in 16, 17:
        job, processes, channels = f"views{count}", {}, []
        for number in range(count):
            processes |= {
                f"in_{number:02}": {"kind": "live", "size": 64},
                f"kahn_view_{number:02}": {"kind": "sink"},
            }
            channels.append((f"in_{number:02}", f"kahn_view_{number:02}"))
        c.submit(job, processes, channels)
        line = json.dumps({"alarms": ["the sensor is dead"]}).ljust(63) + "\n"
        c.kahn("feed", job, f"in_{count - 1}", "--keep-open", input=line.encode())
        deadline = time.time() + 60
        while not c.status(job)["sinks"][f"kahn_view_{count - 1}"]["saved_bytes"]:
            assert time.time() < deadline
            time.sleep(0.2)
        while "views" not in str(verdict := c.status(job)["verdict"]) and verdict["health"] == "unchecked":
            assert time.time() < deadline
        seen[count] = verdict["health"]
        print(verdict)
assert seen[16] in ("bad_data", "stalled")
conclude(seen[17] == "healthy", "a job whose 17th view raises an alarm is `healthy`", f"it is `{seen[17]}`")
