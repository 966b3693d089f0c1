"""A user exports a running job, frees what the file holds with `kahn free`, and later runs the same export again.
Right: the freed bytes, of which the first export's file is the only copy, are still in a file. The second export may be refused.
The control frees nothing."""

from _health import CONTROL, Cluster, conclude, until

FIRST, SECOND = bytes(range(256)) * 400, b"later..." * 100

with Cluster() as c:
    c.worker()
    c.submit("night", {"events": {"kind": "live"}, "out": {"kind": "sink"}}, ["events>out"])
    c.call("feed", "night", "events", "--keep-open", input=FIRST)
    until(lambda: c.saved("night") == len(FIRST), 20, "output")
    c.call("export", "night", "results")
    assert (c.dir / "results/out.bin").read_bytes() == FIRST
    if not CONTROL:
        c.call("free", "night", "out", "--below", len(FIRST))
    c.call("feed", "night", "events", "--offset", len(FIRST), input=SECOND)
    c.call("wait", "night")
    again = c.call("export", "night", "results", check=False)
    files = {path.name: path.read_bytes() for path in (c.dir / "results").iterdir() if path.is_file()}
conclude(
    not any(data.startswith(FIRST) for data in files.values()),
    f"the export exited {again.returncode}, and cut out.bin from {len(FIRST)} bytes to {len(files['out.bin'])}; it said: {again.said}",
    "the first export's bytes are still there",
)
