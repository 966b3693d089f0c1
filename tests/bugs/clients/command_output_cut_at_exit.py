"""A `command` uses bash's `>(...)`, whose output comes just after the shell has exited. The token must be all of its
standard output, as a pipe or `$(...)` gives it; or the job must fail."""

import subprocess

from _clients import Site, conclude

LINES = "".join(f"{number * 7919 % 100003}\n" for number in range(120_000)).encode()


def attempt(script):
    with Site() as site:
        site.write("numbers.txt", LINES)
        words = ["bash", "-c", script]
        network = site.network(
            "job",
            {
                "lines": {"kind": "read_lines", "path": "numbers.txt", "lines": 120_000, "size": "1MiB"},
                "sorted": {"kind": "command", "command": words},
                "out": {"kind": "sink"},
            },
        )
        expected = subprocess.run(words, input=LINES, capture_output=True, check=True).stdout
        code = site.kahn("run", network, "--workers", 1).returncode
        saved = site.must("cat", "job", "out")
        print(f"{script}: exit {code}, saved {len(saved)} bytes; through a pipe it gives {len(expected)}")
        return code == 0 and saved != expected


assert not attempt("sort -n"), "the control failed"
wrong = sum(attempt("tee >(sort -n) > /dev/null") for _ in range(3))
conclude(
    wrong and f"in {wrong} of 3 runs the output was cut, and the job finished",
    "the output is whole, or the job failed",
)
