"""A sink has waited 12 s on a source that is not fed. A worker is killed, and the job restarts. The source is still not fed.
Right: the stall keeps its beginning, and ends when input comes. The control kills nothing."""

from _health import CONTROL, Cluster, conclude, until

from _harness.processes import end

with Cluster() as c:
    for _ in range(2):
        c.worker(memory="256MiB")
    processes = {"events": {"kind": "live", "group": "a"}, "stuck": {"kind": "sink", "group": "b"}}
    c.submit("night", processes, ["events>stuck"], "--workers", 2)
    c.call("feed", "night", "events", "--keep-open", input=bytes(8))

    def stall():
        status = c.status("night")
        return status["stall"] if status["state"] == "running" else None

    until(lambda: (stall() or {}).get("seconds", 0) > 12, 60, "stall")
    since = stall()["since"]
    if not CONTROL:
        leader = c.leader()
        end(next(worker for address, worker in c.workers.items() if address != leader))
        until(lambda: any(event["event"] == "recovery" for event in c.events("night")), 60, "recovery")
    until(stall, 60, "stall")
    lost = stall()["since"] - since
    c.call("feed", "night", "events", "--keep-open", input=bytes(16))
    until(lambda: (stall() or {}).get("since") != since, 60, "end of the stall")
conclude(lost > 1, f"the stall has become {lost:.0f} s shorter", "the stall keeps its length")
