"""A sink has waited 12 s on a command that never answers. A worker is killed, the job restarts, and the sink goes on waiting.
Right: the stall keeps its beginning. The control kills nothing."""

from _health import CONTROL, Cluster, conclude, until

from _harness.processes import end

with Cluster() as c:
    for _ in range(2):
        c.worker("--allow-programs")
    processes = {
        "numbers": {"kind": "count", "tokens": 1, "group": "a"},
        "hung": {"kind": "command", "command": ["sleep", "600"], "group": "a"},
        "stuck": {"kind": "sink", "group": "b"},
    }
    c.submit("night", processes, ["numbers>hung", "hung>stuck"], "--workers", 2)

    def stall(seconds):
        status = c.status("night")
        return (
            status["state"] == "running"
            and (status["stall"] or {}).get("seconds", 0) > seconds
            and status["stall"]
        )

    since = until(lambda: stall(12), 90, "stall")["since"]
    if not CONTROL:
        leader = c.leader()
        end(next(worker for address, worker in c.workers.items() if address != leader))
        until(lambda: any(event["event"] == "recovery" for event in c.events("night")), 90, "recovery")
    lost = until(lambda: stall(0), 90, "stall")["since"] - since
conclude(lost > 1, f"the stall has become {lost:.0f} s shorter", "the stall keeps its length")
