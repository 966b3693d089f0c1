"""A mend removes a `write_file` sink that has written something. Right: `cat` does not pass its output off as empty.
The control is the same `cat` before the mend."""

from _clients import Site, conclude, until

with Site() as site:

    def network(**taps):
        processes = {"n": {"kind": "count", "rate": 100}, "f": {"kind": "fork"}}
        sinks = {"out": {"kind": "sink"}, **taps}
        channels = [("n", "f"), *((f"f.{port}", name) for port, name in enumerate(sinks))]
        return site.network("job", processes | sinks, channels)

    site.workers(1)
    site.must("submit", network(tap={"kind": "write_file", "path": "tap.bin"}))
    file = site.dir / "tap.bin"
    until(lambda: site.saved("job") > 400 and file.exists() and file.stat().st_size)
    assert site.kahn("cat", "job", "tap").returncode == 2, "the control failed"
    site.must("submit", network(), "--mend")
    cat = site.kahn("cat", "job", "tap")
conclude(cat.returncode == 0 and not cat.stdout and "`cat` gives nothing, with exit 0", "`cat` refuses")
