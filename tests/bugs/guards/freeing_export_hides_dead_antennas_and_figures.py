"""An observation with a dead antenna is exported with --free while it runs, as docs/freeing.md advises for every hour.
Right: `status` never calls it healthy without `data_unchecked`, and a page opened a minute later has figures. Before the export is the control."""

import json
import time

from _guards import Cluster, conclude, until

JOB = "observation"
with Cluster() as c:
    c.worker(memory="1GiB")
    network = json.loads(c.kahn("observe", "--antennas", 4, "--seconds", 280, "--pace", 1, "--print").out)
    network["processes"]["antenna_1"]["gaps"] = [[0, 1 << 40]]
    with open(f"{c.dir}/night.json", "w") as file:
        json.dump(network, file)
    c.kahn("submit", "night.json")
    until(
        lambda: any("antenna 1" in reason for reason in c.status(JOB)["verdict"]["reasons"]), 60, "alarm", 1
    )
    until(lambda: c.status(JOB)["sinks"]["candidates"]["saved_bytes"], 100, "candidate", 1)
    c.watch()
    figures = lambda: json.loads(c.get(f"/api/figures?job={JOB}"))
    print("before:", c.status(JOB)["verdict"], len(figures()["figures"]), "figures")
    assert figures()["figures"]

    c.kahn("export", JOB, "archive", "--free")
    began, unwarned = time.time(), []
    while time.time() < began + 70:
        status = c.status(JOB)
        if status["verdict"]["health"] == "healthy" and not status.get("data_unchecked"):
            unwarned.append(round(time.time() - began))
        time.sleep(2)
    sight = figures()
    print("`healthy`, with no warning, at these seconds after the export:", unwarned)
    print("70 s after it:", len(sight["figures"]), "figures;", sight["troubles"])
    assert c.status(JOB)["state"] == "running"
faults = [f"a night with a dead antenna was `healthy` for {max(unwarned)} s"] if unwarned else []
faults += [] if sight["figures"] else ["the page has lost all of its figures"]
conclude(faults, "after export --free, " + ", and ".join(faults), "alarms and figures outlast export --free")
