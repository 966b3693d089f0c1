"""A log is rotated while a job reads it, and the user then mends another process. The job must not go on in the new file
at the old offset unless told to: the mend must be refused, or the job must fail or keep to the first file."""

from _clients import Site, conclude, until

MONDAY, LATER = (
    b"".join(b"%s %d\n" % (day, number) for number in range(3000)) for day in (b"monday", b"wednesday")
)


def attempt(rotates):
    with Site() as site:

        def network(pause):
            return site.network(
                "job",
                {
                    "log": {"kind": "read_lines", "path": "server.log", "lines": 20},
                    "step": {"kind": "command", "command": ["sh", "-c", f"sleep {pause}; cat"]},
                    "out": {"kind": "sink"},
                },
                capacity=1,
            )

        log = site.write("server.log", MONDAY)
        site.workers(1)
        site.must("submit", network(0.1))
        until(lambda: site.saved("job") > 2000)
        if rotates:
            log.rename(site.dir / "server.log.1")
            log.write_bytes(LATER)
        mend = site.kahn("submit", network(0), "--mend")
        code = site.kahn("wait", "job").returncode
        saved = site.must("cat", "job", "out")
        seam = saved.find(b"wednesday")
        print(
            f"rotates={rotates}: mend exited {mend.returncode} and said {mend.stderr.decode()!r}; the job exited {code}",
            saved[seam - 30 : seam + 30] if seam > 0 else "",
        )
        return not MONDAY.startswith(saved) or (code == 0 and saved != MONDAY)


assert not attempt(False), "the control failed"
conclude(
    attempt(True) and "the output is the start of one file and the end of another, with exit 0",
    "nothing was spliced",
)
