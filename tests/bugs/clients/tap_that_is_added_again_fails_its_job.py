"""A mend removes a `write_file` tap. A later mend adds one again, under a new name as it must, with the same path and
`replace = true`. The job must go on, with a fresh file; or the mend must be refused."""

from _clients import Site, conclude, until


def attempt(path):
    with Site() as site:

        def network(**taps):
            processes = {"n": {"kind": "count", "rate": 100, "start": 1}, "f": {"kind": "fork"}}
            sinks = {"out": {"kind": "sink"}}
            sinks |= {name: {"kind": "write_file", "path": it, "replace": True} for name, it in taps.items()}
            channels = [("n", "f"), *((f"f.{port}", name) for port, name in enumerate(sinks))]
            return site.network("job", processes | sinks, channels)

        site.write("other.bin", "something else")
        site.workers(1)
        site.must("submit", network(first="tap.bin"))
        until(lambda: site.saved("job") > 400)
        site.must("submit", network(), "--mend")
        mend = site.kahn("submit", network(second=path), "--mend")
        assert mend.returncode in (0, 2), mend.stderr
        saved = site.saved("job")

        def failure():
            return "something else" in (site.status("job").get("cause") or "")

        until(lambda: failure() or site.saved("job") > saved + 8000)
        print(f"{path}: mend {mend.returncode}", site.status("job").get("cause"))
        return failure()


assert not attempt("other.bin"), "the control failed"
conclude(attempt("tap.bin") and "`replace = true` was ignored, and the job failed", "the job went on")
