"""A job that reads a log is cancelled, a line is added to the log, and the same network file is submitted again. The job
must resume, and read the file as long as it was at first."""

from _clients import Site, conclude, until

LINES = b"".join(b"line %d\n" % number for number in range(100))


def attempt(appends):
    with Site() as site:
        log = site.write("server.log", LINES)
        network = site.network(
            "job",
            {
                "log": {"kind": "read_lines", "path": "server.log"},
                "slow": {"kind": "command", "command": ["sh", "-c", "sleep 0.1; cat"]},
                "out": {"kind": "sink"},
            },
        )
        site.workers(1)
        site.must("submit", network)
        until(lambda: site.saved("job") > len(LINES) // 3)
        site.must("cancel", "job")
        if appends:
            with log.open("ab") as file:
                file.write(b"a later line\n")
        again = site.kahn("submit", network)
        print(f"appends={appends}: submit exited {again.returncode} {again.stderr.decode()}")
        if again.returncode:
            mend = site.kahn("submit", network, "--mend")
            print(f"--mend exited {mend.returncode} {mend.stderr.decode()}")
            return True
        return site.kahn("wait", "job").returncode != 0 or site.must("cat", "job", "out") != LINES


assert not attempt(False), "the control failed"
conclude(attempt(True) and "the job cannot be resumed once its log has grown", "it resumed")
