"""A small paced observation has saved data with weight, and then its only worker is killed.
Right: `status --json` still gives its lag and weight, as the page does. The control kills nothing."""

from _health import CONTROL, Cluster, conclude, until

from _harness.processes import end

FIELDS = ["behind_seconds", "weight"]

with Cluster() as c:
    worker = c.workers[c.worker()]
    array = "--antennas", 4, "--channels", 64, "--sample-rate", 320_000, "--integration", 4
    c.call("observe", *array, "--name", "night", "--seconds", 600, "--pace", 1, "--submit")

    def lacking():
        status = c.status("night")
        return [name for name in FIELDS if status.get(name) is None]

    until(lambda: not lacking(), 120, "lag and weight", 1)
    if not CONTROL:
        end(worker)
        until(lambda: c.status("night")["state"] == "paused", 60, "pause", 1)
    fields = lacking()
conclude(fields, f"the status has no {' or '.join(fields)}", "it has both")
