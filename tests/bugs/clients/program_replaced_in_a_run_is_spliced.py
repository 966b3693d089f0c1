"""A `command`'s program is replaced (an upgrade, `make install`, an editor's save) while its job runs.
Right: the job fails and names the program, or all of its output comes from the one that it was submitted with."""

from _clients import Site, conclude, until


def trial(second):
    with Site() as site:

        def install(word):
            staged = site.write("staged", f"#!/bin/sh\necho {word}\n")
            staged.chmod(0o755)
            staged.rename(site.dir / "program")

        site.workers(1)
        install("old")
        processes = {
            "input": {"kind": "live", "size": 8},
            "run": {"kind": "command", "command": ["./program"]},
            "out": {"kind": "sink"},
        }
        site.must("submit", site.network("job", processes))
        site.must("feed", "job", "input", "--keep-open", input=bytes(40))
        until(lambda: site.saved("job") == 20)
        install(second)
        site.must("feed", "job", "input", input=bytes(80))
        code, saved = site.kahn("wait", "job").returncode, site.must("cat", "job", "out")
        print(f"exit {code}: {saved}")
        return code, saved


assert trial("old") == (0, b"old\n" * 10), "the control failed"
code, saved = trial("new")
conclude(
    b"new" in saved and f"the job ran another program than its own, and `wait` exited {code}",
    "only the job's own program was run",
)
