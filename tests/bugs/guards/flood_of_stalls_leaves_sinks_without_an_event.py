"""Forty sinks each wait on a source that is no longer fed.
Right: each is named by a `stall` event. With --control there are twenty."""

from _health import CONTROL, Cluster, conclude, until

from _harness.waits import comes_true

SINKS = 20 if CONTROL else 40

with Cluster() as c:
    c.worker()
    processes = {"events": {"kind": "live"}, "split": {"kind": "fork"}}
    processes |= {f"out{n}": {"kind": "sink"} for n in range(SINKS)}
    c.submit("night", processes, ["events>split", *(f"split.{n}>out{n}" for n in range(SINKS))])
    c.call("feed", "night", "events", "--keep-open", input=bytes(8))

    def named():
        chains = (event["chain"] for event in c.events("night") if event["event"] == "stall")
        return {name for chain in chains for name in chain if name.startswith("out")}

    until(named, 90, "stall")
    comes_true(lambda: len(named()) == SINKS, 15, 1)
    count = len(named())
conclude(count < SINKS, f"events name only {count} of {SINKS} sinks", "each sink has an event")
