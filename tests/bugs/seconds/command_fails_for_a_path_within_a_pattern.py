"""A `command` runs `grep "--regexp=opened /FULL/PATH"`, to pick the lines that mention a file. It never opens that file, which then grows.

Right: the job finishes. With --control the pattern is an argument of its own."""

import sys

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict

with Site() as site:
    (path := site.dir / "night.log").write_text("begun\n")
    pattern = f"opened {path}"
    words = ["grep", "--regexp", pattern] if "--control" in sys.argv else ["grep", f"--regexp={pattern}"]
    line = f"{pattern}\n".encode()
    processes = {
        "in": {"kind": "live"},
        "pick": {"kind": "command", "command": words, "success": [0, 1]},
        "out": {"kind": "sink"},
    }
    site.call("submit", site.network_file(network("job", processes, ["in>pick", "pick>out"])))
    site.call("feed", "job", "in", input=line + b"-" * (-len(line) % 8))
    path.write_text("begun\nand more\n")
    site.launch_worker("--allow-programs")
    done = site.call("wait", "job", check=False)
    verdict(done.returncode and f"the job fails: {done.said}", "the job finishes")
