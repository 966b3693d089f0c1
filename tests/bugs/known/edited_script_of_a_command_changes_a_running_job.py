"""N15. A `command` runs `sh SCRIPT`. The script is edited while the job runs, as by a `git pull`.

With the script itself as the program, kahn notices that. Right: the job fails, or all its output is the submitted script's.
Control: the script is the program.
"""

import sys

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

with Site() as site:
    script = site.dir / "convert.sh"
    script.write_text("#!/bin/sh\ntr a b\n")
    script.chmod(0o755)
    command = [str(script)] if "--control" in sys.argv else ["sh", str(script)]
    processes = {
        "in": {"kind": "live"},
        "convert": {"kind": "command", "command": command},
        "out": {"kind": "sink"},
    }
    site.launch_worker("--allow-programs")
    site.await_workers(1)
    site.call("submit", site.network_file(network("text", processes, ["in>convert", "convert>out"])))
    site.call("feed", "text", "in", "--keep-open", input=b"a" * 8)
    until(lambda: site.saved("text"), 30, "the first token")
    script.write_text("#!/bin/sh\ntr a c\n")
    site.call("feed", "text", "in", "--offset", 8, input=b"a" * 8, check=False)
    waited, saved = site.call("wait", "text", check=False), site.call("cat", "text", "out").stdout
    print(waited.said)
    verdict(
        b"c" in saved and f"`wait` exits {waited.returncode}, with the output of two scripts: {saved}",
        "all output is the submitted script's",
    )
